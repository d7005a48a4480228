# Checking 40,000 inputs on a shared file system

## Problem

On 44 machines that share MooseFS, the heatwave edit took 163 s, of which its tasks took 0.8 s. The client made the `stat`
calls, often one at a time, and cell lookup, task matching and the serializer each made their own.

Figures below are from MooseFS 3.0.117 on one busy 32-core machine (load 15 to 60). The client and each of 8 single-slot
workers have their own mount, behind a proxy that delays each message to or from the master by 1 ms.

## Roofline

| Stage | Limit |
| --- | --- |
| Check by one request per file | Files × round trip / requests in flight, until the metadata server saturates |
| Check on MooseFS | A listing carries the attributes of 40,000 files and takes 19 ms. Each file then needs two local FUSE requests: 48 µs if the checker and `mfsmount` share a core, about 300 µs if they do not. For 16 shards, 0.3 s of listings and 0.12 to 0.75 s of requests. |
| Freshness on MooseFS | No check can begin before 1.1 s into the run ([fresh-file-status.md](fresh-file-status.md)) |
| The client | It encodes 40,000 names and compares 40,000 signatures: 0.07 s of CPU |
| First run | The tasks' own requests, one more to observe the open, and one open to hash the file |

## From the client or from the workers

`python -m benchmarks.shared_checks`, 40,000 files in one directory, three alternating runs. Each row adds one change to the one above it.

| Method | Median, s | Range | Messages to the master |
| --- | --- | --- | --- |
| Client: `stat` on 32 threads | 14.3 | 14.1-127 | 40,000 |
| Client: one thread that holds the listing open | 12.3 | 11.3-15.4 | Not counted separately |
| Client: 8 such threads | 2.87 | 2.83-2.99 | Under 60 |
| Workers: 24 shards, each hashed to a worker | 1.66 | 1.56-1.94 | 420 |
| Workers: 16 shards on consecutive workers of a ring; late shards repeated | 0.52 | 0.48-0.97 | 180 |

The slow runs are those with cold caches. The three parts of the last change were not timed separately. The ring also
keeps each shard on one worker, so its ACLs are read once: 40,000 reads in three checks, against 60,000. The client's
method stays in the product for clusters without workers.

Sixty checks at once were merged into the work of 3.4. A check may serve every run that started before the check did. The
age of a run travels as a duration, so no clocks are compared.

- **Not as tasks.** A task waits for a slot, or for a batch job. Hashing used to be a task, and a cell that read 4 bytes
  of a 1 GiB file waited forever.
- **Signatures, not differences.** Returning only what differs means sending 32 bytes per file instead of receiving them,
  and requests of users with different records would not merge.
- **Permissions.** Repeating `access` on the client for each file would undo the gain. Workers group paths by owner, mode
  and ACL, those of the directories too, and the client checks one of each group.
- **A busy core.** The guess was that a running task would starve the FUSE round trips. A shard of 1,667 files took 0.08 s
  on an idle core and 0.12 s beside a busy loop, so tasks keep their priority.

## Before the edit or beside it

Whole `recell run` of the archive edit, 2,400 files, alternating. "Beside" imports the shell and the notebook's libraries
while the check runs. The other variant is the same code without that call.

| Interface | Before, s | Beside, s |
| --- | --- | --- |
| Tasks | 3.61, 4.06, 4.75 | 3.09, 3.40, 3.53 |
| Tasks, one directory per file | 5.07, 4.70, 4.91 | 4.05, 3.64, 4.80 |
| xarray | 4.66, 4.08, 4.39 | 3.45, 3.44, 4.57 |

[speculative-edits.md](speculative-edits.md) goes further, and executes the edit during the check.

## Under a group's load, and with a paused worker

A check of 40,000 files asks 32 workers on MooseFS and 64 elsewhere, however many there are, and always the same ones. A shard
has one execution at a time, so the cost has a ceiling that no rate of edits exceeds. The price is latency: a request that the running
execution is too old for waits for it, and then for the next.

One machine at load 42 to 47, 8 workers on one mount, 16 shards. CPU time is per request.

| Requests | Median, s | Maximum | Workers, s | `mfsmount` | Stores | Master |
| --- | --- | --- | --- | --- | --- | --- |
| 5, one at a time | 1.02 | 1.08 | 3.23 | 2.29 | 0.13 | 0.09 |
| 30, at 3 a second | 1.87 | 2.64 | 1.28 | 0.86 | 0.04 | 0.03 |
| 6 with a paused worker, one at a time | 1.22 | 1.91 | 3.13 | 2.05 | 0.14 | 0.09 |
| 30 with it, at 3 a second | 1.93 | 2.93 | 1.19 | 0.76 | 0.03 | 0.03 |

An idle worker that is paused or cut off stays registered, so every check used to wait for it. A store node now asks such a worker
last for a minute, and only the first check pays: 1.91 s above, then 1.14 to 1.34 s. A repeated shard also takes another route through
the stores. Neither was timed against the earlier code, nor with a tenth of 400 workers lost.

| Change | Before | After |
| --- | --- | --- |
| 32 shards. One of 2,500 names already took two listings, for 2,000 and 500 names, so the master's 0.07 s did not change. One shard: | 138, 144, 188 ms | 64, 74, 82 ms |
| The same, whole check by 32 workers. They share one mount here, which is the limit. | 1.20, 1.22, 1.63 s | 1.12, 1.22, 1.43 s |
| The run's first write tries its name in each directory, instead of indexing 40,000 paths | 33 to 49 ms | Under 1 ms |

The client uses 0.15 s of CPU time, in some twenty passes over the paths. Rewriting two of them with `itertools` gained under 10 ms and was dropped.

A plain `lstat` on MooseFS took 0.6 to 0.8 of the time of the forced `statx`, since the lookup already carries the attributes. But it is fresh only
with `mfsentrycacheto=0`, which the mount table does not show, so it was rejected.

## Once per run

Only paths on shared mounts are remembered. A local `stat` is cheaper than the bookkeeping.

The hard part is the run's own writes, because the access log arrives only when a cell ends. Forgetting everything at each
write would check 40,000 files per saved figure. The recorder therefore reports each changed path through a file in
memory, and names decide what is forgotten (`tracing/files/stamp_cache.py`).

The inputs of tasks that have just run could be accepted unchecked, and verified when the cell ends. But `result()` would
then return a value from a worker with another mount. Instead, once tasks have read 64 files of a directory, the rest of
it is checked in one batch, and later results find their inputs known. With one directory per file that does not apply:
the client then checks small batches on threads while the tasks go on, 8,400 messages for 2,400 files.

Heatwave example, 8,000 files:

| | Release | Now |
| --- | --- | --- |
| First run: messages from the client | 8,425 | 221 |
| First run: messages from the workers | 149,304 | 124,574 |
| Its reading cell, against 36.4 s for a bare loop; one run each | 42.8 s | 41.0 s |
| Edit: messages from the client | 8,370 | 169 |
| Edit, before the wait of 1.1 s was added | 6.86, 5.96, 5.96 s | 3.78, 4.01, 3.91 s |

A surprise in the workers' counts: every task, even one without files, re-entered its working directory, which is a
permission check on the master. Skipping that removed 17,000 messages. Of the rest, netCDF's own three opens of each file
make 88,000.
