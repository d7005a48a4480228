# A task failed if its shell ran `trap 'kill 0' EXIT`

**Found by** the independent test of the fixes to nested tasks and signals.

**Symptom.** The call failed with "killed by signal 15".

**Cause.** The task process took SIGTERM to its own process group for the termination of the whole worker, and exited without an
outcome.

**Fix.** It exits only if the fork server, which is in another process group, has also received SIGTERM.

**Test.** `test_shell_may_terminate_the_process_group_of_its_task` in `tests/execution/test_worker_faults.py`.

**Cost.** Such a task waits 0.5 s for the fork server's signal. If that comes later, the outcome counts as the task's own.
