# A worker failed at high descriptor numbers and at its limit

**Found by** the independent test of large inputs.

**Trigger.** A package was installed under a worker with 155 running tasks; or a task recursed 160 levels under `ulimit -n 1024`.

**Effect.** New tasks failed as killed; or the worker failed every later task, or exited.

**Cause.** The fork server used `select`. A task process leaked its descriptors if a later allocation failed, and the metrics raised
EMFILE.

**Fix.** `poll`; an exit stack for the allocations; the metrics keep their last memory figure.

**Test.** `tests/execution/regressions/large_worker_cannot_start_fork_server.py` and `tests/execution/regressions/descriptor_limit_disables_worker.py`.
The first had been failing for another reason, because its environment could not import an editable installation.

**Cost.** A worker at its descriptor limit reports an outdated memory figure.
