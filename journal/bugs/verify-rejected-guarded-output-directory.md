# `verify` rejected a notebook with a guarded output directory

**Found by** the independent test of the fix for guards in earlier cells. No release had the bug.

**Trigger.** One cell has `if not output.exists(): output.mkdir()`, later cells write there, and a threshold is edited.

**Cause.** A path that an upstream cell found absent counted as absent for the writer, although that cell had then created it.

**Fix.** Paths that an earlier cell wrote are left out.

**Test.** `tests/verification/regressions/verify_rejects_guarded_output_directory.py`.

**Cost.** A run loads the effects of the cells before a changed writer; not measured.
