# A preempted job saved a truncated result

**Found by** the independent test of contracts with other systems.

**Symptom.** SLURM sent SIGTERM to a worker's job. The task's model stopped after its present step and exited with 0, and everybody reused 20 instead of 150.

**Cause.** The attempt was discarded only if it failed, or if a program died.

**Fix.** Any attempt with a child or its own handler is repeated ([design](../interrupted-work.md)).

**Tests.** `preempted_job_saves_truncated_result.py`, three new cases of `terminated_job_fails_task_with_subprocess.py`, and the `stops_early` tests of `test_hidden_faults.py`.
