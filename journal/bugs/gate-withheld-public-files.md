# The new gate withheld public files

**Found by** the tester of the export's gate.

**How it showed.** A partner's unedited run failed on a mirror that `wget -r` had made. An output was left out because a cell that
set a token read it, or because it equalled a hidden input. An annexed file in a `recell.File` refused the export.

**Cause.** The first version of the gate took every path below a host's name for a URL, every file that a token's cell read for
its source, and equal content for a copy.

**Fix.** Such a path counts only if a run of the notebook wrote it, or it quotes an environment variable or a hidden file. A run's
own visible output is no source of a secret. An output is a copy of a private input only if one cell both read and wrote that
content. Links into the stores of git-annex and DVC are not hidden.

**Test.** `export_withholds_public_files.py` and `test_annexed_input_is_no_secret`.
