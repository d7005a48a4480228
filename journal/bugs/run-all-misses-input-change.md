# A queued cell misses a change on a shared mount (open)

**Found by** the review of the manual's limits.

**Trigger.** Another machine changes a file during a Run All, after an earlier restored cell has checked it.

**Cause.** The queued cells share one period of checks (`notebook/jupyter/queued_cells.py`).

**Why it is open.** A cell can see every change before its turn only through a check that starts after its turn has begun, so the
only exact fix begins a period for each cell. Each restored cell then checks its files again, and on MooseFS repeats the wait
of 1.1 s. That adds time to every edit on a shared mount. An age limit only shortens the window. Neither was built or measured.

**Test.** `tests/known_bugs/scripts/notebook/run_all_misses_input_change.py`, which is expected to fail.
