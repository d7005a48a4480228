# Open: the embedded cluster exits while a task is running

**Found by** the independent test of the core.

**Symptom.** The task of a killed client is never saved if it needs longer than `RECELL_IDLE_TIMEOUT`, so the next run executes it again.

**Cause.** Only connected clients count as activity.

**Attempt.** The exit waited for claimed tasks, and the script passed. The independent test of that change showed that stuck tasks of a killed
script then held every slot for ever, so later runs hung until `recell cluster down`. The cluster cannot tell a stuck task from a long one, and
the hang is worse than the rerun, so the change was undone.

**Test.** `tests/known_bugs/scripts/execution/idle_exit_discards_running_task.py` is expected to fail. `tests/execution/regressions/stuck_task_prevents_idle_exit.py` guards against the hang.

**Cost.** There is no fix.
