# `gc` waited forever for a node that it kept out itself

**Found by** the independent test of the cluster under faults; it arose in both load runs with corruption.

**How it showed.** One copy of a checkpoint was corrupt, and the node with the other had restarted twice. `gc` never ended, the
node stayed `starting`, and reads of the checkpoint failed.

**Cause.** A traversal defers flapping nodes unless a partition has no replicas. It then waited 120 s for the blob, which the
client counted as progress, so it started again without end.

**Fix.** While a node reports corrupt blobs, no holder of its partitions is deferred. A traversal whose read has exhausted its retries
fails with that error, which names the node, and is not repeated.

**Test.** `tests/gc/test_unreachable_checkpoint.py`.

**Cost.** A flapping node can abort a traversal while one of its partners has unrepaired blobs.
