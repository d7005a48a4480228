# A parent task on a resumed worker saved or discarded nested results

**Found by** the independent test of the core.

**Symptom.** The run had finished elsewhere. The resumed parent saved a nested result from before `invalidate`. If its cell was
forced, it discarded a result of the committed checkpoint.

**Cause.** The calls of an obsolete parent counted as waiting, which exempts a result from the check for invalidation. A forced
parent relied on markers that `gc` had deleted.

**Fix.** A nested call that was submitted again exempts a result only while the call of its outermost ancestor waits.
A forced cell keeps an index entry until its tasks have
finished, and a task that would discard a result without that entry fails instead.

**Test.** `tests/execution/regressions/paused_parent_changes_nested_results.py`, also with `--force`.

**Cost.** A killed client leaves its entry until `gc`, so its running forced parents still discard.
