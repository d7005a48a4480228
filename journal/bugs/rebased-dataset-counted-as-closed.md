# A rebased dataset counted as closed

**Found by** the edit cases in CI.

**Symptom.** After an edit of an alias, two cells that changed a lazy dataset executed needlessly.

**Cause.** The [fix for tasks' results](task-result-locked-its-file.md) marked each file manager as closed that was loaded outside a restore. Rebasing loads variables too, and that state is in their digests.

**Fix.** `deserialize_group` marks every load of a variable.

**Test.** `changed_member_of_a_group_with_an_edited_alias` in `tests/reruns/cases/identity.toml`.

**Cost.** None is known.
