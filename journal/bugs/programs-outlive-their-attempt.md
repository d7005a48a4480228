# A task's programs outlived its attempt

**Found by.** The independent tests of tasks, of bundles and of load.

**Symptom.** A program of a timed-out attempt overwrote a newer call's output. A background program's files and text were
saved with the next task. Under `verify`, one changed a real file. `--memory` did not count one.

**Cause.** Only the task's process group was killed, a process with a running program was reused, and calls between
observations reached the real files.

**Fix.** The fork server is a subreaper, and kills all descendants when a task process ends. It recognizes them by an
inherited value of RLIMIT_LOCKS, which Linux does not enforce. An attempt waits up to 5 s for its programs. If any process
remains, the task process is not reused. Until the kill, the supervisor denies their writes.

**Attempts and alternatives.** Killing at once dropped the output of a short `Popen` without `wait`, hence the 5 s. Two
designs were rejected without a trial: a task process that is itself the subreaper would show zombies to user code, and
killing a pool's workers from inside the task can deadlock the pool's finalizer.

**Test.** `test_detached_program_ends_with_its_attempt` and
`test_program_that_outlives_the_function_writes_within_the_attempt` in `tests/execution/test_attempt_lifetime.py`;
`test_memory_limit_covers_an_orphaned_subprocess` in `tests/execution/test_worker_resources.py`.

**Cost.** A task cannot start a daemon. One that leaves a program or an unclosed pool of forked processes takes 5 s longer
and is volatile. Other tasks make a few more system calls, which was not measured.
