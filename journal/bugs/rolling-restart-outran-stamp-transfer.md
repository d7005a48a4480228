# A rolling restart lost the stamps of a busy cluster

**Found by** the independent test of the replicated stamps.

**Symptom.** A script stayed open, and had 500,000 names stamped, so that the three store nodes used slots. After `recell cluster restart`, `gc` reclaimed 112 of 300 older garbage blobs. With few stamps it
reclaimed all. Nothing in use was deleted.

**Cause.** Copying slots takes seconds, however few names they hold. The command stopped the next node as soon as the data had been copied, and with it the only copy of the remaining stamps.

**Fix.** Each node reports `store_pending_stamp_transfers`, and the command waits up to 120 s for it to be 0 before it stops the next store machine. `gc` then reclaimed 298; about 2% of the slots had a stamp.
Two failures within one transfer still lose a partition's stamps, which only delays deletion.

**Tests.** `test_returning_node_reports_its_pending_stamp_transfers` and `test_restart_waits_until_no_node_has_a_pending_stamp_transfer` in tests/gc/test_long_sessions.py.
