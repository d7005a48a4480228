# A late warning made a persisting cell volatile

**Found by** the independent test of the kernel's fixes.

**Symptom.** The cell was not saved after a NumPy warning of its persisted array.

**Cause.** Late warnings made a cell volatile.

**Fix.** They are filtered and saved.

**Test.** `tests/reruns/regressions/dask_warning_makes_persisting_cell_volatile.py`.

**Cost.** None is recorded.
