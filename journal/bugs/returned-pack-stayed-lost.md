# A pack that was put back stayed lost

**Found by** looking for the absent manifest's mistake elsewhere.

**Symptom.** A one-copy node that started without a pack dropped its blobs for good, and the next compaction deleted the pack that had been put back.
If the pack was in the log's unflushed tail, the node also cleared its intact index.

**Fix.** A blob that is dropped because its bytes are absent keeps its location in a row of its own. A start or compaction that finds the bytes stores it again, and requests its repair.
The repair matters: without it, a primary would confirm a blob that its backup lacks. An absent pack of the tail stops the start, like an absent run.

**The last pack.** The independent test of this fix removed the one pack to which no later group refers. The node reused its number, and the returned pack then counted as damage.
The file `packs.newest` now names that pack, at the cost of two fsyncs for each pack. Flushing the index at each new pack was rejected, because it leaves a gap of half a second.
A last pack that is only cut short still looks like a torn write; the disk marks of its partners reveal it.

**Rejected.** Refusing to start without any pack, which would take the self-repair from replicated nodes. Reading a returned pack's groups, which also brings back what GC deleted.

**Test.** `test_blobs_return_with_their_pack` and `test_absent_pack_of_the_unflushed_log_can_be_put_back`.
