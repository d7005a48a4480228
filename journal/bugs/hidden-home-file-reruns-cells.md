# Cells that change the same hidden home file execute in every run

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Cause.** Such a file may be a credential, so only its digest is saved, and a version that a later cell replaced cannot be restored.

**Open.** No fix was attempted. The rule stays: without it, stores held credentials.

**Test.** `bundles/hidden_home_file_reruns_cells.py`, which is expected to fail.
