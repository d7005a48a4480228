# `recell.Executor` in a task deadlocked

**Found by** the independent test of tasks.

**Trigger.** As many tasks as slots each waited for a future.

**Effect.** All slots stayed blocked, for every user.

**Cause.** Only waiting for a Ref freed the slot.

**Fix.** A task counts as waiting while it has a pending future. Waits are counted, so one thread's end does not take the slot back
from another.

**Cost.** A task that computes while its futures are pending shares its slot.

**Test.** `tests/execution/regressions/executor_in_task_deadlocks.py`.
