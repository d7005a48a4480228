# A full disk made the embedded cluster's checkpoints unreadable

**Found by** the independent test of storage.

**Trigger.** Another program fills the disk of RECELL_HOME.

**Effect.** `list`, `show` and `load_checkpoint` failed.

**Cause.** A reader writes a session to SQLite, and a start writes the cluster's files.

**Fix.** An 8 MiB reserve file is deleted when the disk is full.

**Test.** `tests/storage/regressions/full_disk_blocks_reads.py`.

**Cost.** 8 MiB for each SQLite coordinator. A program that keeps writing can take that space too, and a compressing
file system reserves less.
