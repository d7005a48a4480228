# A held SLURM job blocked tasks

**Found by** the independent test of other systems' contracts.

**Symptom.** After a prolog failed once, tasks waited without limit.

**Cause.** A job that SLURM held after a failed launch counted as pending.

**Fix.** Such jobs are cancelled and count as failures. Treating every held job alike was rejected, because a user's or an administrator's hold is
deliberate.

**Test.** `tests/server/regressions/held_slurm_job_blocks_tasks.py`.

**Cost.** None is recorded.
