# A dataset that only a class holds is closed (open)

**Found by** the independent test of the fixes to bundles and files.

**Symptom.** A cell deletes the dataset's variable and file, then starts a program. The class can no longer read the dataset.

**Cause.** Since 97acbfb1, recell closes released datasets before a program starts. Its search for other holders skips classes.

**Attempts.** None. Not closing them would let a rewrite truncate a locked file.

**Test.** `cells/dataset_in_class_is_closed.py` in `tests/known_bugs/scripts/`, expected to fail.
