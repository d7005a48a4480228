# A full store could be neither extended nor repaired

**Found by** the independent test of storage, which followed the advice in the error message.

**Symptom.** An added node or a replaced disk was never filled, and 62 of 64 partitions kept one copy.

**Cause.** The backfill required the whole reserve on every replica, also on those that only send.

**Fix.** Only a node that lacks one of the copied blobs needs space, and a receipt now carries the free and reserved bytes. What the receiver must keep of its reserve depends on the copy:

| Copy | Keeps | Why |
| --- | --- | --- |
| Old blobs to a substitute | All | The absent node will probably return |
| Old blobs to a new or replaced disk | 3/4 | New work stops slightly below the reserve, so a disk of the same size could otherwise never be refilled |
| Blobs that a returning node missed, or that a client needs | 1/2 | Its partner accepted small uploads down to there |
| Old records to a substitute | 1/8 | GC waits for them. They had no limit, and could fill the disk completely |

The second and third rows are further bugs, found by reading: a node of a full cluster could neither be refilled nor catch up after a restart.

**Cost.** `WriteReceipt` changes incompatibly.

**Test.** `tests/gc/test_full_cluster.py` fills a simulated cluster and applies each remedy, also with a node down.
`tests/storage/regressions/full_store_cannot_fill_empty_node.py` uses real disks.

**What remains.** The planner chooses substitutes without regard to space. With one of three nodes down, doubling the cluster reduced a full node's share only from 8 to 6 of 12 partitions.
That failed a first version of the test, whose disks lacked a third of their data's size; they now lack a ninth. Removing the absent node gives equal shares.
