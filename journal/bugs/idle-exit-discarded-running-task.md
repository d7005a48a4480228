# The embedded cluster exited while a task was running

**Found by** the independent test of the core.

**Symptom.** The task of a killed client was never saved if it needed longer than `RECELL_IDLE_TIMEOUT`, so the next run executed it again.

**Cause.** Only connected clients counted as activity.

**Fix.** A claimed task counts too.

**Test.** `history/idle_exit_discards_running_task.py`.

**Cost.** An endless task of a killed client keeps the cluster running until `recell cluster down`.
