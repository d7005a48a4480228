# A failure of `squeue` ended an idle scaler

**Found by** the independent test of other systems' contracts.

**Symptom.** Later tasks waited without limit.

**Cause.** Every scheduler error was fatal until a job had been submitted.

**Fix.** Only the first listing and the first submission are fatal.

**Test.** `tests/server/regressions/slurm_restart_ends_idle_scaler.py`.

**Cost.** After those, a lasting scheduler error no longer ends the scaler.
