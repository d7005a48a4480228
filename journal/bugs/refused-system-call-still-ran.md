# The system call of a revoked attempt still ran

**Found by** the test of [another fix](task-of-killed-client-overwrote-later-output.md), which failed in 7 of 24 runs.

**Symptom.** A task that its worker had stopped before an `open(path, "w")` still emptied the file.

**Cause.** The supervisor sent SIGKILL, took the resulting exception for a call that it could not decode, and let the kernel run that call.

**Fix.** The call fails with `EACCES`. The test then passed 24 of 24 runs.

**Test.** `test_task_of_a_killed_client_keeps_the_output_of_a_later_run[None]`.

**Cost.** None.
