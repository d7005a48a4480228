# The lock of a temporary directory was visible to the notebook

**Found by** an independent test of the earlier fixes.

**Trigger.** A notebook keeps over a thousand `mkdtemp` directories, or copies a `TemporaryDirectory`.

**Effect.** `select` failed, or the copy had the sticky bit.

**Cause.** Each directory was locked through its own descriptor, and the sticky bit marked those that a later run may empty.

**Fix.** A name is locked as one byte of its parent directory, through one descriptor above 1,023. The marker is a file in
`$RECELL_HOME/temporary`. An extended attribute was rejected, because `copytree` copies it too.

**Test.** `test_directory_locks_take_no_descriptor_each_and_change_no_mode` in `tests/notebook/test_temporary_directories.py`.

**Cost.** The cell executes if a killed run under another `RECELL_HOME` left its directory.
