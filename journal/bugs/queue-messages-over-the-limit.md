# Queue messages exceeded 128 MiB

**Found by** the independent test of large inputs.

**Trigger.** A worker with 8 slots joined while calls of 20 MB were queued; 128 tasks of a lease failed with 1 MB of output each; or
200 equal calls shared such a failure.

**Effect.** The calls failed as lost, healthy siblings failed, or the map never returned.

**Cause.** Grants, reports and updates were each sent as one message, whatever their inline arguments and output.

**Fix.** Each ends at 16 MiB and continues in another message.

**Cost.** The queue encodes each call once more, to measure it.

**Test.** `tests/execution/regressions/joining_worker_fails_queued_reductions.py`, `tests/execution/regressions/verbose_failures_fail_healthy_siblings.py` and
`tests/execution/regressions/verbose_failure_of_equal_calls_hangs.py`.
