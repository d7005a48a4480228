# Confirming a cell by a proof

## Problem

Since [commits stopped assuming their references](bugs/commits-assumed-their-references.md), restoring a cell looked up each of its tasks and confirmed each blob.
An edit of 8 tasks took 0.57 s below 1,000 saved tasks and 9.5 s below a million. The confirmation does three things, and all had to stay:

1. It stamps the objects, so that GC keeps them until the commit (P5).
2. It finds a task entry that was discarded or flagged, so that no notebook mixes two results of one task (P3).
3. It finds a blob that the nodes know to be lost, so that no commit references it (P1).

## Options

Only the chosen one was built.

| Option | Defect |
| --- | --- |
| Pin a committed checkpoint in the coordinator | A colleague's first edit has no checkpoint, so cells would need a reverse index. It also costs a transaction for each run. |
| One counter in the coordinator, which the discarding client raises | Raised before the discard, a reader can confirm in between and hold a wrong proof. Raised afterwards, a crash omits it. Every invalidation outdates every proof. |
| Counters in the primaries' memory | No format changes, but each failover and each start of the embedded cluster makes everybody traverse, at the worst time. |
| One well-known list of lost tasks ([0.2.0](lost-results.md)) | It grew without bound, depended on each client to write it, and its own loss broke every notebook. |
| A proof in the index, and a change log in each partition | Chosen |

## Design

**The proof is its own pin.** It is an index entry with the cell's four contents. GC takes every surviving cell entry as a root, so one stamped lookup protects all that is reachable.
That needs the invariant of any entry: its writer had stamped everything below it. The publication therefore carries the epoch of the confirming session, and is dropped, not repeated, after an expiry.
A checkpoint marks the proofs of its cells, so `gc --keep-unused 0s` keeps them.

**The primary writes the log,** for every swap of a task key, so no caller can forget it. Locks also live under task keys, and would fill the log; their callers opt out.

The first design wrote the log in the same batch as the swap. Recovery treats each key separately: after a crash, a reader could fix the backup's old log under a new version, and the backfill would then take
the discard from the returning primary. So the log is committed first. That opens the gap of the coordinator's counter, which the primary closes in memory: a position is *unsettled* while a logged swap
is not applied, and no proof rests on such a position. After a failover the swap is refused, and the confirmation's own lookups decide each key for good.

**Losses.** A repair that finds no copy commits the loss before it forgets the corrupt blob, and until then the node reports no position. `fsck` records missing blobs too.
Lost disks, removed holders and restores can also lose the log, so the placement map has the version of the last one. A client that meets a loss uses no proof for the rest of its session.

**An invalidation is not everybody's.** The log has 8 bytes of each of the last 1,024 keys. A reader intersects them with the cell's task list, without asking the index, and its commit renews the proof.

## Measurements

`python -m benchmarks.edit_cost --sizes 1000 1000000`, on a shared machine at a load of about 30. Five alternating edits, each under a new name, with every answer checked.

| Upstream tasks | Median (range), s | First edit | First after another notebook's invalidation | The next |
| --- | --- | --- | --- | --- |
| 1,000 | 1.03 (0.95-1.20) | 1.06 | 1.04 | 1.11 |
| 1,000,000 | 1.04 (0.77-1.05) | 0.91 | 1.62 | 0.99 |

## What it costs, and what remains

- A discard of tasks takes two replicated commits instead of one. A commit publishes one more entry for each new cell, beside its transaction.
- A position asks every store node. The logs are permanent: at most 8 KiB for each partition.
- A blob in a pack that has shown corruption used to be verified by its confirmation. Under a proof it is verified by the next read, scrub or `fsck`.
- While an import is attached, its runs confirm every task, because the store may lack the blobs that a proof would vouch for.

## Under an import

GC followed an entry's task tree only in the shared namespace, so at first a partner had no proofs. A proof now has a key in the import's namespace, and names that
namespace in its variant, because GC's deletion barrier sees entries without their keys. GC marks the tasks in both namespaces, and a reader compares both keys of each task with the log.

One event was not logged: a repeated import restores a lost entry, which then hides the shared one that a cell used instead.

| Option | Defect |
| --- | --- |
| Prove only cells whose tasks are all in the namespace | The partner's own tasks are saved in the shared one, so their cells would never have proofs. |
| Log every import | Each first import would make every user of the cluster download their task lists once. |
| Log one marker key, only when an import is repeated | Chosen |

`edit_cost --imported` on a shared machine, seven alternating edits without a preload server: the client's median CPU time was 1.04 s below 1,000 tasks and 1.05 s below 100,000.
The first edit after the import took 0.93 and 2.38 s, or 15 µs per task, because an import publishes no proof. With a preload server, the command's CPU time omits the forked run, so that first attempt measured nothing.

A partner's notebook with random task results stayed consistent after each of these: two collections; an invalidation; a repeated import; every copy of its results corrupted;
`delete` with collections; and a new, attached import.

## Independent test

Real runs of a notebook with random task results, nested tasks and a random cell stayed consistent, and their checkpoints loaded whole, after each of these:
an invalidation of a nested task from another notebook, or of a cell while a kernel was open; `delete`, two collections and a store's restart during an edit;
continuous `gc --keep-unused 0s` with `prune`; every copy of a blob corrupted, and found by `fsck` or by a read; a truncated pack; a deleted index; an empty store;
`cluster restore` from a backup older than an invalidation; an attached import; three racing first runs; and six kills during an edit. No defect was found.
