# SIGTERM to all of a worker's processes became a task's outcome

**Found by** the independent test of the core.

**Symptom.** A preempted job's task failed, or returned its subprocess's truncated output, although another worker was available.

**Cause.** A task process survives SIGTERM so that its worker can drain, but its subprocesses do not.

**Fix.** If a task process receives SIGTERM during an attempt that fails or has a killed program, it exits without an outcome. The
task repeats as after a crash, unless it has modified a file in place.

**Test.** `tests/execution/regressions/terminated_job_fails_task_with_subprocess.py`, also with `--unchecked`.

**Cost.** Such an attempt counts as one of the task's three crashes.
