# GC while a node is full or flapping

## Problem

GC needed every partition clean and one unchanged placement version. A nearly full node cannot finish its backfill, so the
cure for a full disk was refused. A node that restarts every 7 s aborted the cycles, and commands gave up after 30 s where
the manual says 120.

## Full nodes

| Option | Outcome |
| --- | --- |
| Let the backfill use the reserve | Helps only if the missing blobs fit in it. Not built. |
| Delete with tombstones during recovery | A returning node could still bring an uncommitted entry whose blobs GC has deleted. Not built. |
| Finish the recovery of records separately | Chosen. |

Records are small and are copied first. While a traversal waits, the controller records that step, and former holders count
only for blobs from then on, so records behave as in a clean partition. Without a traversal it does not, because a node that
is down briefly would have to copy its records again. Blob deletions also go to former holders, or the backfill would refill
the node with garbage. With 240 MiB free on one of four nodes, `gc` took 1 s after that node restarted, and also after a
peer was killed.

We assumed that an unchanged run writes nothing. It confirms its blobs, which copies them to a new replica, and its
checkpoint is new if only the cell ids changed. Repairs and uploads under 1 MiB may now use half of the reserve. Beyond that, a
referenced blob is confirmed where it is.

## Flapping nodes

A cycle that continues through failovers would finish but reclaim nothing near the failed node, because a promoted primary
has lost the stamps and must keep everything. Damping every flapping node would delay rolling restarts. Instead a node that
failed twice within an hour stays out only while a traversal runs, and only if no partition needs it. A traversal also
survives placement versions that change no epoch.

Four store nodes with etcd, on one loaded machine, with users running notebooks. Single runs:

| Faults | Finished | Longest |
| --- | --- | --- |
| One node killed every 7 s, 40,000 results | 9 of 9 `gc` | |
| The same, with exports | 3 `gc`, 4 `fsck` and 2 `usage`, of as many | 17 s (`gc` takes 2.6 s without faults) |
| One node paused for 3 s of every 4 | 2 `gc`, 3 `fsck` and 1 `usage`, of as many | 17 s |
| 21 random faults in 90 s, 8 on store nodes; small store | 45 of 45 `gc` | 9 s |

The three changes (timeout, epochs, deferral) were not measured separately. A simulated test covers a cycle that takes
several times the node's uptime, which no timeout could let finish.

## Concurrent commands

Those runs had one caller. With 60 users on 24 machines, only 7 of 17 commands finished while a node flapped. Cycles took 5 to
24 s, and there were three causes. Each has a simulated test that fails without its change.

| Cause | Change |
| --- | --- |
| Each command queued a whole cycle | Equal requests share a cycle that begins after they arrived. Joining the running one would miss a `prune` made just before. |
| The 120 s ran from the first abort, also while the command waited behind cycles that succeeded | Time counts only while no traversal runs. Excluding all time inside a live call would also excuse a node that answers pings but cannot reach the coordinator. |
| The flapping node stayed out until the queue was empty, 70 s after it had recovered | It may rejoin after each finished request. If it still flaps, that aborts the next cycle twice. |

## Limits

Failures of different nodes restarted a cycle until [marks were replicated](incremental-gc.md). A cycle sweeps only the blobs that the primary has received. A node
restarted twice within an hour waits for a running cycle before it rejoins.
