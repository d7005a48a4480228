# A run joined a parent task that had read an invalidated result

**Found by** the independent test of the core.

**Symptom.** A killed run's parent task continued. After `invalidate` of its nested task, the next run merged into that execution, and committed the new value beside a result of the old one.

**Cause.** Nested results were not checked for a call marked as executed, and a call that inherits a withdrawn call's execution has that mark.

**Fix.** The check is skipped only if the execution began for this call.

**Test.** `tests/invalidation/regressions/run_joins_parent_with_invalidated_result.py`.

**Cost.** A lookup of the nested tasks of a merged parent. Not timed.
