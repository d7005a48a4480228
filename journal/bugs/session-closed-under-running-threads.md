# A script's session closed under its running threads

**Found by** the independent test of tasks.

**Trigger.** The main thread ends while a non-daemon thread, a timer or a call in a `ThreadPoolExecutor` still uses tasks.

**Effect.** The thread got "The store client is closed", or hung.

**Cause.** The session closed in an exit hook of `threading`, which runs before threads are joined.

**Fix.** The hook drains the program's pools. If other threads remain, it postpones the shutdown of recell's pools, and a new thread closes the
session after them. Joining in the hook would deadlock with a thread that waits for the main thread. `atexit` is too late, since pools then refuse work.

**Test.** `test_thread_uses_tasks_after_the_main_thread_ends` in `tests/client/test_task_api.py`.

**Cost.** The code uses private names of `threading` and `concurrent.futures`. A thread can create a pool after the main thread has ended, which plain Python refuses.
