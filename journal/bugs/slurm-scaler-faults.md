# The SLURM scaler stalled, exited or cancelled others' jobs

**Found by** the independent test of other systems' contracts.

**Trigger.** A prolog failed once; `squeue` failed before the first submission; or one of a user's two notebooks ended.

**Effect.** Tasks waited without limit.

**Cause.** A job held after a failed launch counted as pending. Every scheduler error was fatal until a job had been submitted. Scalers
share a job name, cancelled all jobs of that name at exit, and counted any vanished job as failed.

**Fix.** Jobs that SLURM holds after a failed launch are cancelled and count as failures. Only the first listing and the first
submission are fatal. A scaler cancels at exit, and counts as failed, only its own jobs.

**Rejected.** Treating every held job alike, because a user's or an administrator's hold is deliberate.

**Test.** `held_slurm_job_blocks_tasks.py`, `slurm_restart_ends_idle_scaler.py` and
`ended_notebook_cancels_other_notebooks_slurm_jobs.py` in `tests/known_bugs/scripts/contracts/`.

**Cost.** After the first listing and submission, a lasting scheduler error no longer ends the scaler.
