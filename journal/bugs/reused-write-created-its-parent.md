# A reused write created its missing directory

**Found by** the differential runs against plain Python.

**Symptom.** After `rm -r results`, work that writes `results/mean.txt` succeeded, where the call fails.

**Cause.** The publisher created every parent.

**Failed attempt.** e731d2ee rejected a saved cell, task or Dask summary unless its effects created the directory. The independent test
of that fix found that `zipfile`, `tarfile` and `shutil.unpack_archive` create a parent only after probing it, so their effects omit a
directory that existed. Those tasks then executed after every deletion of the outputs. That is worse than a write that succeeds with
the right content, so the check was removed. A reused `mkdir` escaped it anyway: its system calls equal those of `parents=True`.

**Test.** Creating the parent is now [defined behaviour](../limits-of-observation.md#failures-and-modes-of-reused-writes): `test_reused_write_creates_a_missing_parent`.
`tests/reruns/regressions/deleted_outputs_rerun_extraction_tasks.py` guards the reuse.
