# The tail of a check: slow, paused and replaced workers

## Problem

On 400 workers of 50 machines that share MooseFS, the median shard of a check of 40,000 files took 0.4 to 0.8 s and the slowest 2.0 to 3.8 s, in
nearly every edit. The check began 1.15 s into the run and ended after 3.6 to 4.7 s. A second worker was asked only after 2.3 to 3.4 s, and nothing
remembered a worker that was slow but answered pings.

Reading the code showed two more causes. Shards sat on consecutive workers of a ring, so one worker that joined or left moved half of them. And a worker
that got a new shard fetched and decoded the whole record: 38 MB for 400,000 files.

## Roofline

| Case | Limit | How it was counted |
| --- | --- | --- |
| Local | 17 ms for 40,000 files and 0.17 s for 400,000 on 8 cores | One `stat` each ([record-checks.md](record-checks.md)) |
| MooseFS | 1.1 s, then 0.25 to 0.4 s | A shard has 1,250 files, and each needs two FUSE requests in sequence: 170 to 190 µs here. The master sends each of 32 shards a listing of 2.5 MB. |
| A fault that a check is the first to meet | 1.5 typical shards to notice it, and one cold shard | Later checks should pay nothing. |

## Design

| Question | Chosen | Before |
| --- | --- | --- |
| Which worker gets a shard? | Consistent hashing with bounded loads, per worker and per machine (`execution/files/placement.py`) | Consecutive workers of a ring |
| When is a shard late? | After 1.5 times the longest *execution* among the first 60%. Responses carry that duration, and the client passes it to the stores of the pending shards. | By the client's wait, which also counts queueing and merged requests |
| Who asks the substitute? | The shard's own store, which therefore learns who lost. It asks that worker last for 30 minutes, or for one if workers are scarce. | The client, under another key, in every check again |
| A paused worker | A substitute starts once a ping is 0.15 s old. The ping stays pending, and the worker is not asked until it answers. | 1.25 s, again each minute; in every check if no other worker existed |
| What does a new worker fetch? | The chunks of its byte range. The summary has 512 boundaries. | The whole record |
| MooseFS's idle 1.1 s | A rehearsal, whose result is ignored. Any execution of the last 10 s ([now 30 minutes](file-system-requests.md#an-edits-listings)) makes it a no-op, so a busy cluster does no extra work. | Nothing |

A shard of a larger record now has 2,000 files, up to 256 shards, instead of 10,000. A worker's threads each listed the directory anyway. That was not timed.

## Measurements

`python -m benchmarks.check_faults`, local files, 6 workers, on a shared machine. Seconds; every check found the rewritten file.

| 400,000 files; three alternating runs of two checks, load 48 to 67 | Before | After |
| --- | --- | --- |
| Healthy | 0.41-0.55 | 0.47-0.50 |
| The first check of a record | 2.91-3.26 | 1.45-1.59 |
| A paused worker: the first check; the next | 1.87-2.47; 0.93-1.34 | 0.66-0.82; 0.57-0.88 |
| A worker that runs 5% of the time: the first; the next | 1.84-1.96; 0.83-0.93 | 1.07-1.35; 0.71-1.15 |
| One worker replaced | 1.80-2.60 | 0.79-1.85 |
| The workers' CPU time in that check | 5.6-5.9 | 2.4-3.0 |

| 40,000 files; one run, medians of three, load about 20 | Before | After |
| --- | --- | --- |
| Healthy | 0.053 | 0.053 |
| 150 users within 10 s: median; maximum | 0.079; 0.124 | 0.060; 0.115 |
| Paused; slow | 0.282; 0.355 | 0.096; 0.124 |
| One replaced; all restarted | 0.338; 0.358 | 0.177; 0.194 |

On real MooseFS with 12 workers, one run at load 45, the first check took 3.19 s before and 2.55 s after. Healthy checks took 1.79-2.01 s and 2.09-2.27 s, a
paused worker 2.18-2.61 s and 2.24-2.35 s, and a slow one 2.44-2.85 s and 2.15-3.31 s. All workers shared one `mfsmount`, which was the limit, so this shows no
gain beyond the first check. The burst of 150 users had a median of 2.88 s and a maximum of 3.29 s afterwards.

One machine cannot have 50 mounts' worth of speed, so `python -m benchmarks.check_tail` **simulates** 400 workers with the real client, stores and placement.
Seconds from the start of the run, median (maximum) of 24 first and 144 later checks. The earlier code's 3.0 s resembles the real cluster's 3.6 s.

| | Before | Placement and hedging | And the rehearsal |
| --- | --- | --- | --- |
| Healthy: first | 2.34 (2.65) | 2.34 (2.63) | 1.89 (2.16) |
| Healthy: later | 1.88 (3.47) | 1.85 (2.66) | 1.82 (2.79) |
| 6 of 50 machines six times slower: first | 3.61 (7.64) | 3.44 (5.75) | 3.08 (6.36) |
| The same: later | 3.02 (5.24) | 1.86 (3.50) | 1.89 (2.63) |
| 1% of the workers replaced before each check: later | 2.24 (4.68) | 2.08 (3.00) | 2.06 (2.93) |
| Both: later | 3.05 (6.61) | 2.15 (5.69) | 2.24 (4.41) |

## Wrong guesses and dropped options

| Option | Result |
| --- | --- |
| One substitute at a time | With 12% of the machines slow and four late shards, one substitute is slow too in 40% of the checks. The simulated first check had a median of 5.55 s in 12 trials. Two at once gave 3.44 s in 24. |
| Reading ACLs on threads, since they seemed to be the cost of a cold shard | MooseFS answers them from the open listing, in 150 µs. A cold shard takes 0.55 s against 0.28 s. |
| A fast path for the Python part of a shared check | Not built. It is 45 of 220 µs per file. |
| `lstat` instead of the forced `statx` | 100 µs instead of 180, but fresh only without an entry cache. MooseFS's `.params` file could show that, and only root may read it. |
| Single lookups where a directory has over 64 entries for each file of a shard, in "Look up the names of a very large MooseFS directory singly" | For 200,000 files, one run each on an overloaded machine: three or four checks with listings sent 8.0 GB and cost the master 13 s of CPU time. The first with lookups sent 0.36 GB, cost 23 s and was abandoned, probably at the limit of 10 s per shard. Many machines might decide otherwise. That limit now grows with the number of shards. |
| Keeping a shard on its last worker for good | Not built. After a cluster grows from 2 workers to 400, all shards would stay on the two. |

## What stands in the way

- The 1.1 s, and two FUSE requests in sequence for each file. MooseFS answers from a listing only the thread that opened it.
- Each such thread costs the master a whole listing: 100 MB for a check of 40,000 files in one directory. That grows with the square of the
  directory's size: 200,000 files in one directory took 13 to 17 s on 8 workers that shared one mount, and 23 s at first.
- A check that is the first to meet slow machines takes about twice the limit.
