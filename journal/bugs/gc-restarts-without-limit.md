# `gc` started again for many minutes without an error

**Found by** the promise check on 24 machines: 9 of 19 commands were still waiting when it ended.

**How it showed.** While different store nodes failed at shorter intervals than a cycle takes, `gc` neither finished nor failed.

**Cause.** Marks are in the primaries' memory, so each failover aborts the cycle. The 120 s timeout excludes the time for which a
cycle ran, so that long cycles may be repeated. That also excused any number of cycles that achieved nothing.

**Fix.** `gc`, `fsck` and `usage` fail with the cause once eight running traversals were aborted and 120 s have passed. The scheduled
cycle keeps trying. `gc-progress` counts commands without an outcome as failures.

**Not fixed.** A cycle still needs an interval without failovers. Continuing through one needs replicated marks and deletion
barriers, and was not attempted. The command that gave no response after a slow disk was not reproduced.

**Test.** `test_gc_gives_up_while_different_nodes_keep_failing` in `tests/gc/test_degraded_cluster.py`.

**Cost.** A command that would have finished after a ninth restart must be repeated.

**One flapping node.** Measured at a3873306 with three store processes and etcd on one loaded 32-core machine, with 600,012 live entries
and no concurrent clients. A cycle without faults took 8.5 s. All 22 `recell gc --keep-unused 0s` commands finished, and `fsck` then found no problem.

| Fault | Seconds down, up | Seconds per command |
| --- | --- | --- |
| SIGKILL | 0.1, 1.5 | 24, 17 |
| SIGKILL | 0.1, 3 | 32, 39 |
| SIGKILL, once for each node | 1, 5 | 34, 22, 33, 21, 33, 21 |
| SIGKILL | 0.1, 8 | 34, 27 |
| SIGKILL | 5, 10 | 39 |
| SIGKILL | 2, 20 | 24, 43 |
| SIGSTOP | 1, 1 | 33, 40 |
| SIGSTOP | 2.5, 3 | 23, 21 |
| SIGSTOP | 4, 4 | 33, 13 |
| SIGSTOP | 6, 8 | 38 |

**Status of the open case.** Fixed by [replicated marks](../incremental-gc.md); `test_gc_finishes_while_different_nodes_keep_failing` passes. The limit of eight
now applies only to `usage` and dry runs (`test_dry_run_gives_up_while_different_nodes_keep_failing`).
