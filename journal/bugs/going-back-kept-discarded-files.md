# A run that went back kept the files of the cells that it discarded

**Found by** an independent test of the earlier fixes.

**Trigger.** A restored cell cannot be replayed, and a later cell has already created a file or directory, or moved a user's file into
a `TemporaryDirectory`.

**Effect.** A numbered file was written twice, or `mkdir` failed. After the move, the run refused to go back, and its exit deleted the
only copy.

**Cause.** Nothing recorded what a path was before a cell changed it.

**Fix.** The supervisor and the publisher capture each entry before its first change (`previous_entries.py`), and `file_rollback.py`
restores it. A run that still cannot go back renames its temporary directories instead of deleting them. A `with TemporaryDirectory()`
block that recell interrupts keeps its files. Hard links as backups were rejected, because they change the signature of an input.

**Test.** `tests/notebook/test_file_rollback.py`.

**Cost.** In `recell run`, two more `lstat` calls per output, a read of up to 64 MB of replaced files per cell and as much for its
tasks, and up to 256 MB of memory. The time was not measured. Going back moves the discarded cells' files to the backup directory,
whatever their size.

**Not covered.** Entries that [an unstaged task](going-back-kept-files-of-unstaged-task.md) replaces or removes. If a removed file cannot be restored, all created files stay, because one may
be its only copy.
