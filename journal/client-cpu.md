# The client's CPU time for an edit

## Problem

In [a burst of 150 edits](time-breakdown.md), the login machines needed about 4 CPU-seconds for each, which alone made the limit 19 s. I expected to
find that in 40,000 Refs and in fingerprinting. It was not there: in a profile of an edit of 2 members in 1,000, loading the variables and their summary has under a tenth.

All figures are from `benchmarks.archive --members 1000 --years 40 --grid 2 4`, with 2 store nodes and 6 workers on a shared 32-core machine at loads of 25 to 50.
Every answer was checked. CPU time is that of all the client's processes, from an inherited `task-clock` counter. `getrusage` omits servers and their forks.

| xarray edit of 2 members | CPU, s |
| --- | --- |
| A first edit, mostly imports | 2.7 |
| The two [preload servers](preload-servers.md) that it then starts, which repeat those imports | 2.0 |
| An edit in a fork | 1.0 |
| Of which the controller; the supervisor; the cell process | 0.1; 0.15 to 0.2; 0.7 |

The benchmark also ran all its users in one session, where a server exits once six newer ones have started. Nearly every edit of the group's day was therefore
a first edit that started a server. Each user now has a session. A burst of real first edits still had the problem.

## Servers wait for an idle processor

| Option | Result |
| --- | --- |
| Start the server with `nice` or `SCHED_IDLE` | Rejected by reasoning. Forks inherit that, and an unprivileged process cannot undo it. |
| Import on a thread with that policy | Rejected by reasoning. Signal handlers and thread-local settings would differ from a cell's import. |
| Start the server first, and run the first edit in its fork | Rejected by reasoning. The modules are known only after the first lookup, and their import would no longer overlap the check of inputs. |
| **Postpone the imports while more threads are runnable than the machine has processors** | Chosen. It ends after a minute, or when a second run asks for that server, as in a sweep that keeps the machine busy itself. |

That moves 2.0 of a first edit's 4.7 CPU-seconds out of the burst. I saw servers wait at 11 MB while 41 threads were runnable, and start at 31.
**The burst itself was not measured again.** Extrapolated, its limit on 32 cores falls from 22 to 13 s, and to 6 s if the users have servers.
A limit on a control group's CPU time is not noticed.

## Each change

Medians of alternating edits. Each row includes those above it.

| Change | Edit | CPU before; after, s | Wall time before; after, s | Runs |
| --- | --- | --- | --- | --- |
| The server parses package metadata and `RECORD` files, and classifies its imports. The supervisor imports without the collector. | xarray, 2 members | 1.16; 1.07 | 1.19; 1.09 | 7 |
| | Tasks, 2 members | 1.00; 0.96 | 1.01; 1.00 | 7 |
| The commit confirms no task twice; a large selection scans its record; observations are sorted by subject first | xarray, 999 members | 4.53; 4.05 | 5.61; 5.10 | 4 |
| The server freezes its objects, and imports eight more modules of the engine | Tasks, 250 members | 1.98; 1.63 | 5.17; 4.89 | 3 |
| | xarray, 999 members | 3.84; 3.75 | 4.61; 4.53 | 3 |
| The lookups of saved blocks overlap the check of their files | xarray, 999 members | 3.75; 3.54 | 4.53; 4.01 | 3 |
| All | xarray, 999 members | 4.56; 3.54 | 5.83; 4.01 | 3 |

The slowest runs of the last row took 7.86 and 4.24 s. The three changes of the third row had 15%, 3% and 2% of a profile, and were not timed apart.

**One confirmation.** An xarray edit looked up the 80,000 tasks behind its blocks to use them, and again to commit. Only the first lookup is needed to protect them from GC.
The second finds an invalidation or a loss, and so do the [change logs](cell-proofs.md): if their position is what it was before the first lookup, it is skipped. Otherwise, or under an import,
nothing changes. That halves the lookups that such an edit sends to the store nodes. Executed tasks are still looked up, because a worker published them.

**The collector.** A full collection in a fork took 0.22 to 0.38 s, and copies the server's pages.
In profiles it looked like an expensive comprehension. A map of 12,000 tasks made one, and one of 24,000 made two. With the server's objects frozen, it takes 0.03 s.

My first guess was that the fork collects so early because its server never had, and so counted no old objects. One collection in the server
("Collect garbage in the preload server, so that forks need no full collection") cost it 0.3 s. The forks still made theirs, and the large xarray edit took 4.53 s of CPU time against 4.51 s. It was removed.

## What stands in the way

The xarray edit of 999 members, as shares of the time under the GIL before the last three changes. The limit with the present guarantees is
[estimated at 1 s](saved-block-overhead.md#two-redesigns) above the small edit's 1.0 s, and it now takes 3.5 s.

| Part | Share | Why it stays |
| --- | --- | --- |
| Confirming 80,000 tasks and 40,000 files for their use | 29% | Pages, entries, files and the log of the cell have 3 to 7% each. The cell's record names every task and file. |
| Walking the reduction's 170,000 keys | 13% | Equal shapes are what proves a copied plan. |
| Dask's own slicing and tree | 6% | |
| Checking dataset versions, and building the cell's record | 10% | |
| One full collection | About 0.25 s | Promoting Dask's tree ends the freeze: `gc.freeze` cannot promote some objects and keep others frozen. |

The workers therefore still wait for the client in that edit. Removing the work for each block needs records that name a page of tasks and files instead of each one, which is a new format.

The xarray first run was profiled once and not changed. Its client needs 19 s on the main thread: 13 s to translate, plan and summarize the graph, 4.5 s to save the 40,000 files' layers
after the opening cell, and 1 s for Dask's tree. The largest single step, reading the saved layers, has about 2 s.
