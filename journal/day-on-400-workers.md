# The group's day on 400 workers, before and after

**The first question for many machines.** Where do the day, the burst and the first runs spend their time at 1b339b03, and do healthy nodes stay up under that load
now that an absent node's grace period is 5 s? The latest table predates the cheaper commits and the fixes of lost data. On 32 cores the workers and clients wait for each other's
processors, a message costs a fraction of one between machines, and the file system has no latency.

**The second question.** What do the changes that followed gain when both commits alternate on the same machines, also with `gc` and a fault? Do the promises hold there under the
day's traffic and real power loss, and is data reclaimed after failovers?

## Method

Two clusters of 69 virtual machines, one for each question: 400 one-slot workers on 40 machines of 8 cores, 16 store machines of 2 cores with one process each, 4 login machines of 8 cores, and 9 for MooseFS.
The network is tunnelled, with a round trip of 2 to 3 ms or more, and a loop of Python took 0.34 to 1.37 s, depending on the machine. The archive has 40,000 files and 60 GB. Workers did not expire.

A round starts an empty store and new workers, and drops every page cache. It makes both first runs, one edit of all blocks in each notebook, a day (`group_day --duration 50 --pause 50`, 150 users) and a burst.
**Before** is 1b339b03, and **after** is b713deb9. They alternated three times on the second cluster. Round 1's "after" was ed0461e6 with the change under [A burst moved its inputs](#a-burst-moved-its-inputs),
and its draws were not seeded. In rounds 2 and 3 both commits had the same draws. Nearly every edit is its user's first, so it has no preload server.

Every answer was checked, and **one was wrong**: [an output file had zeros](bugs/sample-of-an-open-file-saves-zeros.md). The 1,127 edits after that fix were right.

On the second cluster, 32 threads on each worker machine took 0.36 s for a repeated `stat` of all files (0.73 s on the slowest), and 31 s to read a third of each.
So the limits of [time-breakdown.md](time-breakdown.md) still hold: 2.4 s for an edit, 30 s for a first run, and 19 s for the burst.

## Results

| Work, s | Before, rounds 1 to 3 | After | Target |
| --- | --- | --- | --- |
| The day's median | 9.7, 10.4, 8.3 | 6.7, 7.1, 7.6 | 4.8: **missed** |
| Its p99 | 18.2, 17.7, 18.3 | 13.9, 12.1, 13.8 | 10: **missed** |
| With long tasks, `gc` and a store process killed after 15 s: median (maximum) | Round 3: 12.2 (28) | Round 2: 13.1 (68). Round 3: 8.6 (24) | 1.5 times the day's: **1.85 times**, and 1.13 |
| Burst, from the first start to the last end | 72, 85, 53 | 37, 63, 40 | 38: **missed** in two runs |
| Its affected blocks, in thousands | 768, 875, 821 | 594, 875, 821 | |
| One edit of all blocks, tasks | 10.5, 7.9, 8.9 | 7.6, 7.7, 7.3 | |
| The same, xarray | 8.4, 7.9, 8.7 | 9.3, 8.0, 8.6 | |
| First run, tasks | 47, 44, 44 | 44, 45, 45 | 60: met, also before |
| First run, xarray | 167, 147, 148 | 151, 153, 137 | 60: **missed** |

| The store nodes, for each task of the day | Before | After |
| --- | --- | --- |
| Leases | 0.13, 0.13, 0.15 | 0.06, 0.04, 0.06 |
| Requests received | 1.23, 1.23, 1.56 | 0.92, 0.64, 0.94 |
| Fsyncs | 0.11, 0.11, 0.17 | 0.16, 0.11, 0.17 |
| Bytes of blobs received | 1,900, 1,900, 2,300 | 2,300, 1,900, 2,300 |
| CPU time of the processes, idle time included, ms | 1.23, 1.21, 1.60 | 1.30, 0.99, 1.39 |

The changes were [shorter commits](commit-latency.md), [fewer leases](lease-count.md), [the order of a first edit's imports](first-edits.md) and [the client of a first run](first-run-client.md).
Those entries have what each gained on one machine. Several were not timed alone, and only the one below was timed alone here. **Those for xarray show no gain in the wait.** We had estimated 90 s for its first run.

## Where the time goes

Round 3. Times are seconds since the command's start, and a semicolon separates before and after. Shares are of the workers' time until 90% of the machines have finished, and are for "after" unless they have both.

| Job | Phase | First | 50% | 90% | Last | Workers | Commit: p50, p99 | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Edit, tasks: 8.9; 7.3 | Check | 0.5; 0.5 | 1.8; 2.0 | 2.4; 2.8 | 3.6; 3.1 | 5% checking, 95% idle | | Shards of up to 1.6 s, against a median of 0.6 |
| | 40,000 counts in 3,178; 942 leases | 3.7; 3.6 | 5.5; 4.8 | 5.6; 4.9 | 5.6; 4.9 | 12% computing, 52% saving, 30% idle | 0.88, 1.20; 0.65, 0.84 | No tail |
| | 1,000 sums | 5.2; 4.6 | 7.1; 5.6 | 7.2; 5.7 | 7.2; 5.7 | 94% idle | 0.24, 0.35; 0.22, 0.30 | Waiting for the client, which then needs 1.6 s |
| Edit, xarray: 8.7; 8.6 | 633 tiles | 4.4; 4.4 | 6.8; 7.2 | 7.1; 7.3 | 7.4; 7.4 | 6% computing, 4%; 26% saving | 0.07, 0.21; 0.64, 1.52 | Waiting for the client, and now for a proxy's commit |
| Day: median 8.3; 7.6 | Counts in 32,661; 7,127 leases | 4.2; 4.5 | | | | 2% computing, 41%; 15% saving | 1.17, 2.49; 0.81, 1.70 | The login machines were 57% busy |
| Burst: 53; 40 | Counts in 37,252; 7,750 leases | 3.5; 3.2 | 49; 35 | 49; 35 | 50; 35 | 3% computing, 74%; 37% saving | 6.3, 14.1; 2.4, 6.3 | The login machines were 65%; 82% busy |
| First run, tasks: 44; 45 | Reading | 2.6; 2.9 | 38; 39 | 38; 39 | 38; 39 | 9% computing, 84% blocked in files | 1.2, 2.9; 1.1, 2.9 | No tail. The chunk servers were 79% busy. |
| First run, xarray: 148; 137 | Opening | 8.6; 7.0 | 62; 54 | 63; 55 | 63; 55 | 8% computing, 84% blocked in files | 0.08, 0.34; 0.07, 0.33 | No tail |
| | Hashing and filtering | 79; 71 | 140; 126 | 141; 127 | 141; 127 | Filtering: 7% computing, 13%; 5% blocked, 51%; 69% saving | 3.5, 10.0; 1.3, 3.5 | Waiting for commits |

## A burst moved its inputs

With the first changes (438ffe4e), the day's median was 8.0 s, but a burst of 840,000 blocks still took 63 s. A commit's round of blobs took 6.7 s, against 0.3 s in the day, and the store nodes sent 24 GB.
8% of the tasks had left their holder. A reservation ended after a fixed time, although a transfer cost far more than usual, and added to the load that made holders late.

A proxy now divides a reservation's elapsed time by the age of its oldest commit, in units of 0.5 s. I did not stop the clock instead, because one slow disk would then hold tasks at a busy worker for good.
With the same burst, and the store nodes restarted in between:

| | Without | With |
| --- | --- | --- |
| Burst, s | 42.1, 52.6 | 40.3, 41.9 |
| Tasks away from their holder | 21,800, 28,000 | 13,300, 17,300 |
| Store CPU, s | 455, 556 | 424, 435 |

That is two pairs, and the first difference in time is within the noise. The independent test found no bound on the delay: in simulation, commits of 20 s keep a map at a busy holder for up to 80 s.

## What stands in the way

| Job | Obstacle | Measurement |
| --- | --- | --- |
| The day | The client's sequence of steps, on processors of this speed. The stores are no longer most of the wait. | An edit of up to 400 tasks takes 7.0 s: 3.0 s restoring, 0.4 s for the threshold, 1.3 s computing, 0.7 s plotting, and about 1.5 s outside the cells. **With no computing cell at all it would miss the target.** |
| The burst | The login machines' CPU, and then the slowest store machine | 1,050 CPU seconds on 32 cores are 33 s. Each first edit also starts preload servers. In round 2 the stores took 752 CPU seconds. |
| The day with a fault | Not found | In round 2, eight large edits of the task notebook took 35 to 68 s, and all but one began within 21 s. In round 3 none did. No `gc` cycle ended in the 90 s or more of such a phase, with either commit. |
| First run, xarray | Opening, the client, and one task for each lease | Opening ends at 55 s, with the chunk servers at 91% in an earlier run. The first hash follows 16 s later. 80,000 tasks then have 79,200 leases, each with an upload and a commit, at about 20 ms of a store machine's CPU. |

Keeping a file on its worker removed the repeated reads, and the time moved to the stores. A window of calls is divided among 16 queues and 400 holders, as small maps were [before proxies](proxy-queues.md).
The next step is to send those windows to proxies too. It was not built, because the filter's results of 0.5 MB should not pass through one node.

## Overload

Healthy store nodes were declared down twice before, in a first run and a burst, and **once after**: in the slowest burst the controller changed twice, and one node was down for 0.7 s. I did not find out why.
One healthy worker was quarantined after, while files were opened, and none before. The first cluster had two such quarantines with 1b339b03.

## The promise check

At 4444284a, `python -m tests.promises run` had 12 users on the four login machines for 240 s, beside 150 users' edits of an archive of 9,600 files, 1.3 a second. That is half of the day's rate.
Three store machines lost power one after another, one of them with an etcd member, and once all 16 lost it together. Unsynced writes were dropped. Two were cut off, one was paused, and so was a worker machine.

| Operations | Values read | Executions of 13,636 saved values | `gc` commands | Reclaimed after failovers | Violations |
| --- | --- | --- | --- | --- | --- |
| 1,139 | 35,846 | 13,648 | 31, the longest after a failover 160 s | 285 MB, 220 MB of it under load | 0 |

The 282 edits were right, with a median of 5.5 s and a maximum of 24 s. It is one run. No disk was destroyed, and no worker or login machine lost power.

## A failure that was not recell's

On the first cluster, one file of 40,000 gave `NetCDF: HDF error` for some minutes, also without recell, and then opened again. It ended an xarray first run, so that cluster has no figure for one.
Its day had a median of 11.5 s, its burst took 58 s, and the first run with tasks 59 s.

## One user on one machine

1b339b03 and d16e13b3 alternated on 32 cores, whose host had other tenants. The commands were `fair_shares --scenarios no-op` and `edit_overhead --files 1000 --edits 2`. Each figure is one run's median.

| | Before | After |
| --- | --- | --- |
| No-op tasks a second | 34,300, 45,600, 34,500 | 32,700, 40,700, 36,100 |
| Overhead of the heatwave edit, s | 2.47, 1.70, 2.24 | 1.66, 1.76, 1.99 |
| The same without a preload server, s | 4.48, 3.22, 4.91 | 3.43, 4.04, 4.68 |

No difference exceeds the spread. A loss of a tenth for no-op tasks is not excluded.
