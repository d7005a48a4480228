# A stopped run kept no copy of an input with a future time, or with a full home directory

**Found by** the independent test of leads.

**How it showed.** A run rewrote an input and then stopped instead of going back. No copy existed, and no message said so.

**Causes.** A file whose modification time followed the run's start was taken for the run's own. That time is settable, and may come from
another clock. And every `OSError` of the log or of a copy was suppressed.

**Fix.** The run logs the paths that it writes and moves, and no time is compared. The change time was not used either: it is the
file server's, and a reference on each file system would have to exist before the run knows which it uses.

A run that cannot create its directory in `RECELL_HOME` uses the notebook's file system, and so does a copy that fails. A failed write to the
log unlinks a marker, which needs no space, and every file then counts as an input. A stopped run names what it still could not keep.

**The same mistake elsewhere.** A run that continued in a new process discarded its copies. A failed move to the backup directory raised,
after which they were deleted. Both now keep them.

**Not fixed.** Of a tree that a task deletes, or one of 16 or more entries that `shutil.rmtree` does, only the files with an input's name are
examined. One that was read only through a link of another name is not kept.

**Tests.** `tests/notebook/test_going_back.py`, and `tests/outputs/regressions/full_home_keeps_no_rewritten_input.py`.

**Cost.** One write to the log for each file that a cell creates or truncates.
