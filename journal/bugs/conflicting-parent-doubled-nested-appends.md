# A conflicting parent doubled its nested appends

**Found by.** The independent test of the core.

**Symptom.** Two parents each had a nested task append a row, and then created one shared file. One row appeared twice.

**Cause.** The client submitted the parent whose file conflicted as a new call, because only its own changes counted as updates in place.

**Fix.** A nested task's update in place counts as its parent's.

**Test.** `test_conflicting_parent_does_not_repeat_nested_appends` in `tests/outputs/test_unstaged_changes.py`.

**Cost.** That parent fails with the conflicting path, where plain calls would succeed.

**Status of the open case.** `test_conflicting_parent_succeeds_after_a_nested_append` is expected to fail. A second attempt of the parent would repeat
its nested task's update. No attempt is recorded.
