# `gc` deleted a superseded result that a running cell held

**Found by** the independent test of the core.

**Symptom.** A cell held the Ref of a reused parent task. Another user invalidated its nested task, called the parent again and
ran `gc --keep-unused 0s`. The cell could not read its value.

**Cause.** A hit stamps only the key. A discarded entry moves to a RETIRED key, but a flagged one was replaced without a copy.

**Fix.** Flagging an entry also copies it to a RETIRED key. That key differs from a discarded entry's, which also records the
invalidation.

**Test.** `test_superseded_entry_keeps_its_result_for_the_session_that_reused_it` in `tests/gc/test_collection.py`, and
`tests/gc/regressions/gc_deletes_replaced_parent_result_in_use.py`.

**Cost.** One index record per flagged entry, until `gc` removes it.
