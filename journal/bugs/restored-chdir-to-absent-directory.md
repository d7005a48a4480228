# Restoring `os.chdir` to an absent directory crashed

**Found by** the independent test of the operator's tools.

**Cause.** The directory held only inputs, which the bundle lacked.

**Fix.** It is created if it is below the notebook's directory. Otherwise an error names it.

**Test.** `tests/bundle/regressions/restored_chdir_to_absent_input_directory.py`.

**Cost.** A restore can create an empty directory in the project, and fails for an absent one outside it.
