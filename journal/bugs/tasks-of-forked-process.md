# A cell did not record the tasks of its forked process

**Found by** the independent check of request histories.

**Trigger.** A function in a fork-based pool submitted a task, whose input file later changed.

**Effect.** The cell or parent task was restored with the old value.

**Cause.** The child starts a session of its own, without a task log, and its connections are not traced.

**Fix.** Submitting from a process that was forked during observed work makes that work volatile. The tasks themselves are still
reused.

**Failed attempt.** A fork hook in the evaluator's module, which the child imports only after the fork.

**Test.** `tests/execution/regressions/tasks_of_forked_process_are_not_recorded.py`.

**Cost.** The cell or parent task runs every time.
