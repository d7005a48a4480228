# A restored `tempfile.mkdtemp()` returned the directory of an earlier run, with that run's files

**Found by** an independent test of the operator's tools and accounts.

**Trigger.** Cell 1 calls `mkdtemp`, cell 2 writes one file per year there, and the user removes a year.

**Effect.** A sum over the directory still included that year. Another account failed on the author's directory.

**Cause.** The exclusive `mkdir` was an ordinary effect, whose restore accepts any existing directory.

**Fix.** The cell's record lists such directories. Restoring it locks each, and renames one that has entries before it creates a new one. Nothing is
deleted. The cell executes if the directory is locked, is another user's, or exists where locks do not reach other machines. A task depends on its
directory having only its own entries.

**Test.** `tests/notebook/test_temporary_directories.py`.

**Cost.** Each run puts the directory's files back, and leaves one more directory, as Python does. On a shared file system the cell and the users of
its path execute in every run.
