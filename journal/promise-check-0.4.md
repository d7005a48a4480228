# The promise check for 0.4.0

The [earlier checks](promise-check.md) predate most of this release's store, scheduler and start-up code. The checker of this round wrote none of that code.

## What is promised

The brief's five promises are P1 to P5 of docs/promises.md. The documents of this release add the statements below. Each is judged by
what clients received, so it needs no new rule, only a workload that reaches it.

| Mechanism | Statement | Rules that would fail |
| --- | --- | --- |
| Cell proofs | A proof keeps its whole cell from GC, and ends when a task of the cell is invalidated or a disk is lost. | `explained-failure`, `discarded-result` |
| Preload servers | A forked run or kernel gives the answer of a new interpreter, and sees every earlier change of an input. | `fresh-input`, `identical-restore` |
| Transient values | A lost or damaged one is recomputed. That never changes a sample or repeats a saved call. | `intact-arguments`, `one-result`, `no-rerun` |
| Lazy values of a checkpoint | They give the recorded values. | `identical-restore`, `no-rerun` |
| Second attempts, quarantines | One attempt's result and files count, and no task fails for a sick worker. | `one-result`, `matching-output`, `explained-failure` |
| Evictions | An evicted node's data stays readable, and never reads as absent. | `no-rerun`, `explained-failure` |
| Write logs, disk marks | A returning node receives all that it missed. An old disk counts as empty. | `one-result`, `no-rerun`, `fsck` |
| Sorted-run index | A crash or power loss during a flush or merge loses no entry. | the same |
| Several store processes | The copies of a result are on different machines, so all disks of one may be lost at once. | the same |
| Incremental GC | A routine cycle keeps whatever a checkpoint, session or export references, also across a failover. | `explained-failure`, `one-result`, `gc-progress` |
| Proxies, extra slots | Equal calls merge, and the primary alone decides the result. | `one-result`, `finite-operation` |

## What the workload reached

Counters showed that the unchanged workload would have passed without touching four of these.

| Gap | Cause | Change |
| --- | --- | --- |
| No run or kernel forked | Each operation had its id in a variable of its own, and a server forks only for equal variables. The counters' open history file would have prevented forks too. | The id is in `OLDPWD`, which may differ between forks and still reaches tasks. A kernel is restarted under one parent. |
| No libraries were preloaded | Every notebook imported a local module first. | Two notebooks begin with numpy and Dask. |
| No value was transient | No graph had a rechunk. | Users race on a rechunk between two nondeterministic functions. The second one verifies every element. |
| No routine cycle reclaimed anything | `--keep-unused 0s` makes an automatic cycle full. | Cycles alternate between the modes. |

Other faults hit one store process at a time, and a busy node seldom flushes its index. There are now faults for all processes of a machine,
a patch that flushes twice a second, and maps of 5 s tasks that fill every slot.

Wrong guesses:

- That any rechunk has transient values. With 8 blocks of 4 MB and 8 bands, each band loads the whole blocks. The workload has 4 blocks and 16 bands.
- That a repeated producer shows a loss. Half of them are repeated without any fault, because an earlier run has used up their values. The table counts unreachable holders apart.
- That a restart recovers from write logs. On a small store the grace period is about zero, so the substitute is filled and the node is scanned. The scenario first stores 90 MB.

Three new seeded defects show that the rules see these mechanisms: ignored write logs, a routine cycle that ignores new checkpoints, and proofs that never become outdated.
A fourth, which skipped the checksum of a transient value, gave no wrong value: the consumer compared its input's digest too, and failed the cell. It was not kept.

## Finding: a loaded array executed its functions again

The first test of the rechunk violated `no-rerun` without any fault. An array that only its defining cell had computed has no summary, so a script that loads it
must find its tasks by their fingerprints. It found none, executed the user function again, and got other values than the run. Release 0.3.0 shows the same symptom.

A checkpoint's layers are renamed when they load, and that materialized them. A materialized task has its literals inline, while a blockwise layer passes them as
operands, so the two translate to different programs. I first suspected Dask's optimizer, but the same graph built anew in the script did find the results.
Blockwise layers now stay blockwise. Under Dask's own schedulers, such an array with only numeric functions is still computed in the script.

## The question for several machines

One machine cannot drop the unsynced writes of index runs, write logs and etcd, cut links, or lose all store processes of a machine together with their page cache.
Do P1 to P5 hold under those faults while all mechanisms above are in use? The smallest cluster that has them all:

| Machines | Cores each | For |
| --- | --- | --- |
| 4 | 4 | Two store processes each, and etcd on three. Eight nodes are the most for which the workload's maps use proxies. |
| 18 | 1 | Workers with two slots. Proxies need 16, also while one or two are down. |
| 4 | 6 | 36 users |
| 3; 1 | 1; 3 | The partner cluster; MooseFS |

## Results

Each run was made once. The counts include the final reading and, for the index and GC, the partner cluster. A kernel with libraries forks twice.

| Run | Source | Faults |
| --- | --- | --- |
| Old | The earlier workload with the new counters; 100 s | One each of the kills, pauses, frozen tasks, slow and replaced disks |
| A, B | The new workload; 200 s. B sends every call to a proxy. | Kills, pauses, slow and replaced disks of both processes of a machine; flapping; a slow link; frozen and throttled tasks; corrupt caches; 2 simulated power losses |
| C | 330 s | 59 overlapping kills and pauses, also of etcd and the controller; an old disk; a machine's disks replaced; 3 simulated power losses |
| D | d3e45360; 240 s | 56 workers frozen or throttled and then killed; 11 pauses; 11 kills of both store processes of a machine |
| First | 7595d662; 30 machines; 420 s | Power loss of 2 single store machines, of all 4, of 3 workers and of a user machine; 5 partitions, one of them one-way; flapping; slow disks and a slow link; 2 clock steps; 8 workers frozen or throttled; 36 kills and pauses of workers; corrupt caches |
| Second | 7595d662 with the fix below; 30 machines; 300 s | Both disks of a machine replaced; an old disk; a corrupt disk and index; power loss of a store machine, of all 4 and of 2 workers; 2 partitions; a slow disk; 5 workers frozen or throttled; 18 kills and pauses of workers; corrupt caches |

Old to D ran on one shared machine, with four loopback addresses as store machines. All runs lost 0.2% of their replication batches. First and Second
ended with a power loss on every machine but MooseFS's, under load, and cost 21 core-hours together.

| | Old | A | B | C | D | First | Second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Users; operations | 4; 426 | 4; 543 | 4; 762 | 5; 1,336 | 5; 943 | 36; 5,288 | 36; 3,878 |
| Values read | 12,372 | 11,360 | 17,460 | 45,392 | 22,509 | 211,514 | 142,099 |
| Executions; saved values | 4,416; 4,365 | 4,295; 4,291 | 6,149; 6,138 | 17,705; 17,643 | 8,032; 7,997 | 44,879; 41,189 | 26,896; 26,784 |
| Datasets read; files inspected | 39; 120 | 107; 272 | 153; 352 | 30; 0 | 198; 752 | 660; 1,862 | 488; 1,388 |
| Cells confirmed by a proof; outdated proofs | 988; 417 | 2,289; 413 | 3,230; 660 | 3,364; 1,728 | 4,425; 96 | 26,119; 73 | 11,290; 7,731 |
| Forked runs; with libraries | 0; 0 | 186; 77 | 271; 106 | 338; 55 | 291; 51 | 1,651; 981 | 1,145; 585 |
| Forked kernel processes; kernels with libraries | 0; 0 | 32; 16 | 40; 20 | 20; 10 | 20; 10 | 178; 88 | 120; 59 |
| Transient values; producers repeated | 0; 0 | 2,624; 100 | 4,144; 147 | 3,216; 97 | 3,168; 121 | 8,208; 309 | 5,648; 209 |
| Second attempts; quarantines | 3; 1 | 1; 1 | 2; 1 | 6; 3 | 123; 34 | 37; 8 | 17; 4 |
| Failovers; evictions | 3; 1 | 29; 3 | 33; 3 | 51; 1 | 32; 0 | 31; 6 | 32; 3 |
| Recoveries from write logs; their names | 24; 39 | 576; 578 | 702; 3,629 | 1,055; 5,486 | 888; 4,860 | 759; 32,492 | 670; 6,704 |
| Index flushes; merges | 421; 115 | 4,109; 1,273 | 4,689; 1,444 | 7,262; 2,217 | 5,311; 1,595 | 8,982; 2,637 | 6,852; 2,055 |
| Routine cycles; entries that they reclaimed | 3; 0 | 21; 215 | 24; 900 | 52; 1,450 | 33; 1,630 | 56; 2,354 | 40; 0 |
| Full cycles; entries that they reclaimed | 27; 2,489 | 17; 2,432 | 16; 2,696 | 28; 7,329 | 27; 3,182 | 24; 34,884 | 19; 21,295 |
| Resumed cycles and `fsck`s | 5 | 11 | 20 | 41 | 20 | 28 | 8 |
| Exports around a whole cycle; with a store fault in it |  | 3; 2 | 5; 2 | 5; 3 | 5; 2 | 4; 4 | 5; 5 |
| Proxied calls; calls in extra slots | 224; 25 | 224; 882 | 7,648; 1,128 | 1,184; 128 | 512; 333 | 2,656; 5,044 | 1,696; 3,855 |
| Violations | 0 | 0 | 0 | 0 | 0 | 4,763 | 0 |

| | First | Second |
| --- | --- | --- |
| Transient values whose worker was unreachable | 257 | 492 |
| Calls in extra slots while another user's 5 s tasks were queued or running | 3,432 | 2,700 |
| Cycles of the main cluster that finished under faults; routine ones | 3; 1 | 3; 0 |
| Entries that those reclaimed | 5,666 | 2,269 |
| `gc` commands of the main cluster; still waiting when their machine lost power | 23; 9 | 20; 8 |
| Checkpoints loaded after the last power loss | 845 of 845 | 643 of 643 |

No node log has a traceback. The first run's replaced disks, old disk and corruption were skipped, because their guards never saw all partitions clean.
The second run therefore has them early, with fewer other store faults and no flapping. It is no repetition of the first, and does not clear its `gc-progress` violation.

### Finding: nested tasks were not shared on a worker without the working directory

4,762 of the first run's violations (`one-result`, `no-rerun`, `consistent-inputs`) involve a notebook with nested tasks, and need no fault. Those users had never run on several machines.
Their directory was on their own machine. A worker that lacks it runs the task in an empty substitute, and the nested calls took that path for their working directory, which is part of
a fingerprint. The same call therefore had one result for the notebook and another for each worker, and a notebook combined values that were not computed from each other.
With deterministic tasks, that only repeats work. One machine reproduces it with a mount namespace. The fix is "Give nested tasks the real working directory on a worker that lacks it".

### Finding, open: `gc` is slow under load, and its commands queue

The first run violated `gc-progress`: 6 of 8 commands that overlapped the flapping finished. The other two had waited 257 and 269 s when the run ended.

| | First | Second |
| --- | --- | --- |
| Cycles under load, s | 17, 126, 120 | 56, 25, 71 |
| Live entries at their ends | 2,100 to 29,000 | 6,800 to 15,000 |
| Last period without a finished cycle, s | 150 | 139 |
| A full cycle without users afterwards, s; its live entries | | 8; 35,000 |

Commands with different modes do not share a cycle, so one can wait for several. A store fault began about every 20 s in the first run, but the second had only two in its first 90 s, so faults alone
do not explain it. The pauses between steps on a busy node are my guess; that was not isolated. One effect matters beyond disk space: a node that failed twice is kept out while a cycle runs.
With commands always waiting, both processes of one machine stayed out for about 100 s after they had restarted, and those of another for the last 65 s. No answer was wrong.

## Not covered

- Routine cycles on several machines: only one finished under faults. On one machine, A to D had 130, some of them at the partner.
- Disk loss on several machines together with flapping or overlapping store faults; a full disk and a slow CPU on several machines.
- Second attempts caused by a hung mount, and on several machines any sick worker other than one without CPU time.
- An index larger than memory: the stores had at most 55,000 entries. The conversion of an index of 0.3.0.
- Shuffles of dataframes, S3 outputs, declared resources, quotas, detached runs, several Unix accounts, NFS and Lustre.
- Changes to `src/` after 7595d662, other than the fix above. The workload has too few workers to fill the queue of cache announcements that this commit added, which was only read.
