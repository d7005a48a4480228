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
