# A queued cell missed a change on a shared mount

**Found by** the review of the manual's limits.

**Trigger.** Another machine changes a file during a Run All, after an earlier restored cell has checked it.

**Cause.** The queued cells share one period of checks (`notebook/jupyter/queued_cells.py`).

**Fix.** A cell can see every change before its turn only through a check that starts after its turn has begun. Each queued cell
therefore forgets the stamps of shared mounts. The lookups and the checks of packages are still shared. An age limit would only have shortened the window.

**Cost.** Each restored cell with files on a shared mount checks them again, and on MooseFS repeats the wait of 1.1 s. The workers'
early checks of later cells are discarded.
In the test, the last 70 cells, each with one file on a FUSE mount, took 8.15 to 8.20 s in three runs,
and 2.10 s in one run before the fix, on a loaded machine. MooseFS was not timed.
A machine without shared mounts does no more work.

**Test.** `tests/notebook/regressions/run_all_misses_input_change.py`.
