# A notebook cancelled another notebook's SLURM jobs

**Found by** the independent test of other systems' contracts.

**Symptom.** When one of a user's two notebooks ended, the other's tasks waited without limit.

**Cause.** Scalers share a job name, cancelled all jobs of that name at exit, and counted any vanished job as failed.

**Fix.** A scaler cancels at exit, and counts as failed, only its own jobs.

**Test.** `tests/server/regressions/ended_notebook_cancels_other_notebooks_slurm_jobs.py`.

**Cost.** None is recorded.
