# Nested tasks failed after the original store nodes were drained

**Found by** the independent test of the operator's tools.

**Trigger.** Two nodes were added, and the first two were drained.

**Effect.** Every nested call failed until the worker restarted.

**Cause.** The worker wrote its tasks' cluster file once.

**Fix.** It adds each new store address, and replaces the file atomically under the same descriptor.

**Test.** `tests/cluster/regressions/nested_tasks_use_drained_store_addresses.py`.

**Cost.** A worker rewrites one small file when it learns of a new store address.
