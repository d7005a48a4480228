# A flipped bit in the index crashed its store node at every start

**Found by** the bit-flip trials in [damaged-replicas.md](../damaged-replicas.md).

**Symptom.** A flip in a row's offset killed the process with SIGBUS, so it never rebuilt the index.

**Cause.** LMDB follows the offset beyond the end of its mapped file.

**Fix.** `index/scanning` exists during the scan at startup. A node that finds it has a child process read the index first, and rebuilds the index
if the child crashes. The marker alone proves nothing, because a kill leaves it too.

**Test.** `test_index_that_crashes_its_reader_is_rebuilt_at_the_next_start`.

**Cost.** The first start still crashes.
