# A `TemporaryDirectory(dir=...)` was missing or left behind after an edit

**Found by** the independent test of cells.

**Trigger.** A variable holds one, and a later cell is edited.

**Effect.** The edited cell found no files or failed, and the restored directory was never removed.

**Cause.** Only directories in `TMPDIR` were saved and claimed. The replay of any other drew a new name, in its discarded staging area.

**Fix.** Such a directory is saved with its subject, and is claimed, emptied and removed like one in `TMPDIR`.

**Test.** `test_temporary_directory_in_a_given_parent_is_restored_and_removed` in `tests/notebook/test_temporary_directories.py`.

**Cost.** The files of such a directory take store space; not measured.
