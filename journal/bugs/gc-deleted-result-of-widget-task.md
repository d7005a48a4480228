# GC deleted the result of a widget callback's task

**Found by** the independent test of the core.

**Symptom.** A Ref in a variable of an idle kernel could not be loaded after `gc --keep-unused 0s`.

**Cause.** The idle timer pinned the finished results and closed the GC session, although the task was pending.

**Fix.** The timer starts again while a task is pending. If a task or a reference appears during the pin, the session is opened again.

**Test.** `test_idle_kernel_keeps_its_session_while_tasks_are_pending` in `tests/gc/test_session_guards.py`.

**Cost.** Such a kernel holds GC back until its tasks end.
