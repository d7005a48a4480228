# `--with-inputs` exported the author's `.env` file

**Found by** the independent test of the operator's tools.

**Cause.** A credential file was an input like any other.

**Fix.** A small input is left out, with a warning, if it is hidden or a cell read it while setting an unsaved variable.

**Test.** `tests/bundle/regressions/dotenv_file_is_exported.py`.

**Cost.** A small public file that such a cell reads must be sent separately.
