# A pack that was put back stayed lost

**Found by** looking for the absent manifest's mistake elsewhere.

**Symptom.** A one-copy node that started without a pack dropped its blobs for good, and the next compaction deleted the pack that had been put back.
If the pack was in the log's unflushed tail, the node also cleared its intact index.

**Fix.** A blob that is dropped because its bytes are absent keeps its location in a row of its own. A start or compaction that finds the bytes stores it again, and requests its repair.
The repair matters: without it, a primary would confirm a blob that its backup lacks. An absent pack of the tail stops the start, like an absent run.

**Rejected.** Refusing to start without any pack, which would take the self-repair from replicated nodes. Reading a returned pack's groups, which also brings back what GC deleted.

**Test.** `test_blobs_return_with_their_pack` and `test_absent_pack_of_the_unflushed_log_can_be_put_back`.
