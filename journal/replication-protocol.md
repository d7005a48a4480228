# The replication protocol

## Problem

A result counts as saved only when two machines have it, one fingerprint has one result, and a failed store node
may add at most 5 s. A node can hold terabytes, so nothing that a request waits for may be proportional to a
partition's size.

## Options

The first two were rejected by reasoning, not built.

| Option | Objection |
| --- | --- |
| A Raft group per partition | Three copies of 2 TB to survive one failure, or a witness that leaves one copy acknowledged |
| Promote only a complete replica, with a separate path that rebuilds one from former holders | Two recovery paths, of which the harder would almost never run. With replicas {A, B}, then {B, C}, then B lost, neither A nor C is complete |
| Chosen: every epoch change is the same per-key recovery | Requests cost more until the backfill ends; see recovery-under-load.md |

The chosen protocol is Vertical Paxos with one register per key. The placement map lists every replica set since
the partition was last clean. A committed write is on all nodes of one set, so reading one node of each set finds
it, and fences that set. Failover, restart, rebalancing, draining and an empty disk all take this path, so the
rare cases run the code that every restart runs.

## Decisions

**No key locks.** The storage engine is one ordered log. The primary applies a write at once and streams it, in
order, to each backup; an operation only waits for a commit before it answers. A first design with per-key locks
needed a second mechanism for writes of unknown outcome. The stream retransmits them instead.

**Revealing a record during recovery gives it a new version if a holder is down.** Counterexample without it: A
holds an uncommitted replacement X' of X and dies; B reveals X; A returns and X' wins. The tempting shortcut, "B was
in every replica set, so its copy needs no new version", fails as soon as B dies before the backfill ends. If all
holders are read, no higher version exists, so a whole-cluster restart rewrites nothing.

**Reads check the epoch with the backups.** Write-once hits would need no check, but entries can be discarded and
replaced, and a deposed primary's miss would rerun a saved task. A lease would rest on clocks. Single-key lookups on
loopback, median of 2,000, three alternating runs on a loaded machine:

| | Runs, ms |
| --- | --- |
| With the check | 0.34, 0.39, 0.42 |
| Without | 0.16, 0.14, 0.14 |

The cost is per batch, 0.25 ms in an edit that takes a second. The variant without it fails the simulation's first
seed, and is kept as a seeded defect in the tests.

**The fence is not fsynced.** A restarted process has a new boot id, which no older placement lists.

**An old disk is found by a counter.** A disk id cannot reveal a restored copy of the same disk. Distrusting every
restarted node would, but then a power failure from which one node does not return would block its partitions.
Instead each node bumps a durable counter after writes, and the controller stores the counters in its lease. A copy
taken in the last second before the crash is not recognised.

**Coroutines instead of event-and-instruction state machines.** Planning and failure detection are free of I/O.
The replica is asyncio code over injected storage, pools and coordinator, and the simulation replaces the event
loop. That puts retries, timeouts, the election and the client under test too.

## What the simulation found

No safety violation, and two liveness bugs:

- A node that reached the controller but not the coordinator received partitions that it could never learn about.
  It now reports itself down while its refresh fails.
- A drained node was forgotten when it stopped, so it rejoined as a new node at its next start (13 of the first 400
  seeds hit the resulting exit). It now stays a member until removed.

An unretrieved task exception (1 of 400 seeds) was first blamed on an abandoned heartbeat. It recurred, and its traceback
showed the workload itself: cancelled at the end of a run, it left a deletion's expected error unread.

The first checker looked only at histories and final state, and was weak. Adding clients that share a node's
network partition or never update their routes, and counting durable copies at every answer, sharpened it. First
seed that detects each seeded defect:

| Defect | First checker | Plus stale clients | Plus copy count |
| --- | --- | --- | --- |
| No epoch check on reads | 47 | 0 | 0 |
| No fence | 24 | 9 | 9 |
| No fsync | not recorded | 27 | 0 |
| Uncommitted reads | not recorded | 30 | 0 |
| Empty disks trusted | not recorded | 6 | 2 |
| One copy, last write wins, stale records merged | 0 | 0 | 0 |

Seeds 200 to 425 on the final code: 214,796 completed index operations and no violation.
