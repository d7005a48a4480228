# Jupyter refuses to replay a cell that creates a file and then submits tasks

**Found by** the differential fuzzer, seed 101009 with `--edits 2`.

**Symptom.** A restored cell had written a chunked dataset to a temporary NetCDF file. A later cell needed its replay, and failed:
"the files that it writes cannot be kept private". No answer is wrong. This bug is open.

**Cause.** A replay keeps its files staged. Tasks can open only real files, so a submission ends staging, which a replay denies.

**Fix.** None was attempted. If the submission were allowed, a task could read the real file in place of the staged one.

**Test.** `tests/known_bugs/scripts/notebook/kernel_refuses_replay_of_tasks_after_write.py`, which is expected to fail.

**Cost.** There is no fix yet.
