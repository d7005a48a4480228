# An executor's options were ignored for a decorated task

**Found by** the independent test of tasks, as a lead.

**Trigger.** `Executor(cache=False).submit(f)`, where `f` has `@recell.task`.

**Effect.** The saved result was returned.

**Cause.** The executor used the task as it was.

**Fix.** Its options override the task's.

**Test.** `test_options_override_those_of_a_decorated_task` in `tests/client/test_executor.py`.

**Cost.** A decorated task loses its own value of an option that the executor sets, so it runs every time under `cache=False`.
