# A parent task was reused although its nested results had changed

**Found by** the independent check of request histories.

**Trigger.** `invalidate` discarded a nested task; an import had another result for it; or `gc` ran while the parent was reused.

**Effect.** The parent returned what it had computed from the old result, beside the new one. In the third case `gc` deleted the nested
results of a checkpoint that then committed.

**Cause.** Only the lookup of a cell checked a task tree. The lookup of a task accepted an entry by its observations alone, and stamped
only the parent's key.

**Fix.** Matching looks up the nested tasks of each candidate, which also stamps them. An outdated parent is flagged and executes
again. Under an import it is only passed over, and the new entry's variant includes its task tree, so both namespaces keep their own. A
result in the import now hides a different shared one in this check, as it does in a call. The cell check no longer discards parents.

**Rejected.** The task tree in every parent's variant. Archived entries are found by the hash of their observations, so a parent would
run again whenever an input returned to an earlier state. That now happens only under an import.

**Cost.** Reusing a parent costs one lookup for each task below it. Not measured.

**Test.** `tests/invalidation/regressions/parent_task_keeps_invalidated_nested_result.py`, `tests/bundle/regressions/parent_task_mixes_imported_and_local_results.py` and
`tests/gc/regressions/gc_deletes_nested_results_of_reused_parent.py`.

**Second attempt.** The independent test of this fix broke it twice. Every parent under an import had the tree in its variant, so one
call could have two entries: the archive hid the older (`tests/bundle/regressions/archived_parent_task_is_not_found.py`), and `invalidate` discarded only one
(`tests/invalidation/regressions/invalidated_parent_task_has_second_entry.py`). Now a parent gets an alternate variant only if its call rejected the plain one. The
alternate is the plain variant with a suffix, so `invalidate` finds both, and a list that has one is not archived.
