# One failed `fork` killed a worker's running tasks

**Found by** the independent test of limits.

**How it showed.** When the account reached `ulimit -u` for 4 s, running tasks were killed, queued ones failed, and preloading stayed off.

**Cause.** The error ended the fork server, which kills its processes. The worker took that for a crashed import.

**Fix.** The fork server reports that the process lacked resources, and continues. The lease releases its other tasks and tries again for 20 s.
After that the attempt counts as a crash, with a message that names the limit, because blocked parent tasks could hold the processes for good.

One of 15 runs then still had one failed task, whose message was not kept; 20 further runs had none. By reading, the worker's thread pools raised an error
when they could not grow, which failed the task whose result was being saved. They now leave the work to their existing threads.
The independent test of this change confirmed that cause, with tasks that write files and 0 to 4 free processes. Without the pools' fix, 1 of 3 runs
had one task fail with "can't start new thread" from the result writer's pool. With it, none of 3 did, nor did 7 runs whose tasks wrote no files.

That test also found that a task failed if it needed a new fork server while exactly one process was free. The server took it, and the thread that sends
its requests could not start. That thread now starts first, and the task waits if either fails.

**Not fixed.** If the worker's own process runs out of descriptors, the lease's tasks still fail with that error. Waiting for
them was tried, and only delayed the error of a deep recursion by 50 s, because its blocked parents hold them.

**Test.** `process_limit_kills_running_tasks.py` and `process_limit_fails_first_task_of_fork_server.py` in `tests/server/regressions/`, and `tests/formats/test_thread_pool.py`.
