# Checking the promises from outside

The simulation tests the replication state machines against their author's model of the faults. This check was written
separately, from the promises alone, and asks only what users of the public interface see. docs/promise-check.md has the rules.

## Deciding that a saved task ran again

Users and workers are on different machines, and the test steps their clocks by hours.

| Option | Outcome |
| --- | --- |
| Compare timestamps | Not built: wrong under the faults being tested. |
| Send every event to one sequencer | Not built: a task that opens a socket is volatile, and a partition would stop the recorder. |
| Count executions per fingerprint | Not built: a worker killed before it publishes makes a second execution correct. |
| Any execution that starts after a user read the result | Too strict: a paused worker correctly resumes its lease. It occurred 8 times in 47,457 executions, and is reported as `late_executions`. |
| An execution whose *operation* began after a user read the result | Chosen. The operation's id reaches the task in an environment variable that the task reads untracked. |

Order across machines comes from UDP beacons that carry the size of the sender's history. A lost beacon only leaves two events
unordered, so it can hide a rerun but cannot invent one. Reruns within about 0.2 s of the first read, or across a partition, are
therefore visible only through a second value. So is the rerun of a result that was saved but that nobody had read.

`gc --keep-unused 0s` makes a second value legal, which could excuse every violation. The checker therefore gives each read a
retention interval (until the script ends, or until `delete` or `prune` is invoked), and accepts a second value only if a cycle can
have run after all intervals of the first. Even topics are never deleted, and the last minutes use `14d`.

## Seeded defects

Each scenario runs with and without its defect. The defects are patched in through `sitecustomize`.

| Defect | Scenario | Rules that must fail |
| --- | --- | --- |
| Acknowledge one copy | Replace one disk | `one-result`, `no-rerun`, `explained-failure` |
| Skip fsync | Kill all nodes, truncate unsynced pack writes | the same |
| Last write wins | A worker publishes after its claim expired | `one-result` |
| Skip the fence | A former primary handles a buffered publish | `one-result` |
| GC ignores pins | Delete and collect during an export | `explained-failure` |
| GC ignores sessions | Collect during a script | `one-result`, `no-rerun` |

The fence scenario missed its defect at first. The guess that a read was needed sooner was wrong. The stale write did overwrite the
new primary's record, but the former primary rejoined 0.3 s later, and that recovery restored the higher version from the backup.
It must stay cut off from the controller while it reaches its peers. Random kills and pauses are unlikely to find such a defect.

## Runs

| | One machine | Rehearsal | Full (4464707) | Second (d1b78ac) | Third (a18fad8) | Fourth (145debc) | Fifth (c39c261) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Machines, users | 1, 9 | 9, 8 | 24, 60 | 24, 60 | 24, 60 | 24, 60 | 24, 60 |
| Seconds under faults | 240 | 35 | 690 | 620 | 640 | 670 | 660 |
| Operations | 2,064 | 317 | 23,723 | 25,613 | 31,446 | 29,729 | 27,642 |
| Values read | 65,275 | 9,260 | 797,659 | 849,802 | 1,048,548 | 988,637 | 1,094,994 |
| Computations, distinct values, executions | 14,050, 15,904, 15,951 | 1,347, 1,441, 1,451 | 46,215, 46,215, 47,457 | 46,980, 50,632, 51,583 | 52,309, 57,505, 58,786 | 45,887, 48,807, 85,414 | 77,225, 88,865, 90,374 |
| Entries reclaimed under faults | 5,580 | 139 | 0 | 5,788 | 6,709 | 14,019 | 11,934 |
| Exports with a deletion and a finished cycle meanwhile | 36 | 4 | 3 | 12 | 24 | 12 | 5 |
| Replaced disks: store, etcd | 5, 5 | 1, 0 | 6, 0 | 5, 1 | 10, 1 | 6, 1 | 5, 1 |
| Violations of P1 to P5 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

The full run had 8 store machines (3 with etcd), 10 worker machines (3 with the partner cluster) and 6 user machines, 72 cores in all.
Across both clusters it had 91 node kills and 80 pauses, of which 18 were aimed at the controller and 22 at etcd's leader; 8 two-way and
9 one-way partitions; 16 clock steps of up to 2 h; 7 power losses of one machine and one of all store machines; and 116 kills and 303
pauses of clients. After power loss on all 24, all 3,494 remaining checkpoints loaded and every acknowledged task result was unchanged.
`fsck` of the main cluster was clean. The partner's did not finish (finding 2), so the checker reported `complete-history` for each user machine.

That run says little about GC. A cycle took about 9 s at 52,000 entries, needs every partition clean, and aborts on any placement
change, while a fault began every few seconds. Only 18 of 212 cycles finished, and none reclaimed anything; the first cycle afterwards
reclaimed 27,378 entries. A fault schedule needs gaps of 30 s or so to test GC, and the short run now continues until a cycle has reclaimed data.

The second run used the same layout and an unchanged checker, ran once, and cost about 18.5 core-hours. Its first 200 s had one fault every
15 to 30 s. All 21 cycles that reclaimed entries ended in that period, so reclamation under overlapping faults remains untested on real
machines. So does reclamation from an expired session: the 6 pauses past the session timeout began after 220 s. The run had 41 node kills
and 44 pauses, of which 5 were aimed at the controller and 8 at etcd's leader; pauses of one store machine, one user machine and all worker
machines; 6 two-way and 5 one-way partitions; 33 clock steps; 5 power losses of one machine and one of all store machines; and 71 kills and
296 pauses of clients. One of six planned store disk replacements was skipped by its guard. After power loss on all 24, the final reading
took 153 s and all 3,777 checkpoints loaded. Six concurrent `fsck` commands on each cluster found nothing, in at most 42 s on the main cluster
and 80 s on the partner with 802 imports. The checker reported no violation, and no node log has a traceback. Both clusters used etcd, so the
run says nothing about finding 4. It also predates 8457a8f (finding 5).

The third run followed the speed work on the queue, the write path, the index, GC and the client. It ran once, with the same checker
and workload, new seeds and one more fault: a store node cut off from all users and workers but not from its peers (4 times; nodes logged
129 relayed connections). It had 70 node kills and 47 pauses; 2 other two-way partitions and 1 one-way; 26 clock steps; 10 power losses of
one machine and one of all store machines; and 111 kills and 394 pauses of clients. The seed drew no partition with several store nodes on
each side. One of 11 planned store disk replacements was skipped. After power loss on all 24, all 4,696 checkpoints loaded and `fsck` of
both clusters was clean. No node log has a traceback. `gc` is still mostly unavailable under these faults: 33 of 136 cycles on the main
cluster succeeded, and 20 reclaimed entries.

The fourth and fifth runs followed changes to resends, blob reads, GC's stamps and marks, leases, route watching and cell publication.
The checker was unchanged, but the workload missed three of those paths, so it gained:

- A 4.5 MB cell value for every seventh topic. Smaller values are not saved in the background.
- Maps of 5,000 tasks: two alone under faults, then five that two machines raced on beside the users. They avoid the first 200 s of the
  users, because an open session holds back GC. One of three local rehearsals, in which a map ran for most of that period, reclaimed nothing.
- The loss of 0.2% of replication batches and of their receipts (`lose_write_batches`). Under kills and pauses alone, a rehearsal had
  306 failed sends and no successful resend.

Temporary counters in the store nodes, and the histories, show that the paths ran:

| | Fourth | Fifth |
| --- | --- | --- |
| Batches delivered by a resend | 2,713 | 2,382 |
| Blobs read from a backup | 9,906 | 9,870 |
| Direct reads | 7,247 | 6,307 |
| Leases of more than 1 s; preemption requests | 406; 568 | 403; 594 |
| Claims that workers registered again | 445 | 725 |
| Executions of a 4.5 MB cell; those that adopted a winner | 254; 160 | 224; 136 |

The fourth run did not judge its 35,000 long-map results: the script tested an iterator for emptiness, and so logged no read. The excess
of executions over values showed it. The fifth followed that correction and a fix to rebasing, with a new seed. Each ran once, and they
cost about 40 core-hours together. The fifth had 58 node kills and 45 pauses; 9 two-way partitions, 2 of them between a store node and all users and
workers; 4 one-way partitions; 26 clock steps; 10 power losses of one machine and one of all store machines; and 71 kills and 317 pauses
of clients. Its first two long maps executed again in the final reading, as they may once GC has reclaimed them. No node log of either run
has a traceback. `gc` finished less often than in the third run: 15 of 132 and 13 of 127 commands on the main cluster, of which 12 and 8
reclaimed entries. The workload and the faults differ too, and the cause was not isolated. Both runs predate bbd10ff, which changes how the
Jupyter kernel treats equal classes.

### The fifth run in detail

At commit c39c261, 60 users ran on 24 virtual machines with 2 to 6 cores each for 615 s, under kills, pauses, power loss, two-way and
one-way partitions, store nodes that only their peers could reach, replaced store and etcd disks, clock steps, lost replication batches,
and loss of the controller and of etcd's leader. Then every machine lost power at once, under load. Seven long maps ran too, two of them
before the users began.

| Measure | Count |
| --- | --- |
| Operations, including 7,127 in the final reading | 27,642 |
| Values read | 1,094,994 |
| Executions, for 88,865 results | 90,374 |
| Cell executions that lost a race and adopted the winner | 1,199 |
| Entries that `gc` reclaimed, including 10,000 of long maps | 11,934 (226 MB) |
| Checkpoints loaded after the power loss | 4,084 of 4,084 |
| Problems in the final `fsck` of both clusters | 0 |
| Violations of any rule | 0 |

Faults were 10 to 30 s apart for the users' first 200 s, and then overlapped. On the main cluster, 114 of 127 `gc` commands and all 7 `fsck`
commands that ended under faults failed as unavailable. So did 23 other commands.

### At 440 and 1,000 machines

At commit a751697, 8 users ran beside a notebook that kept every worker busy. One of 32 store nodes and a tenth of the workers
lost power at full load, and stayed down. Beacons used `--interval 0.5`, so closer events on different machines are unordered.

| Machines | Operations | Values read | Executions; results | Violations |
| --- | --- | --- | --- | --- |
| 440 | 408 | 13,001 | 2,207; 2,196 | 0 |
| 1,000 | 600 | 19,740 | 2,993; 2,976 | 0 |

`gc` ran but reclaimed nothing, so these two runs do not test deletion.

### Paths that the standard workload misses

Maps of 16 tasks hardly exercise long leases, and no import used `--attach`. Four runs on one machine, with 6 users and 4 store nodes,
preceded the third run. The last three put each store and worker host in a network namespace, cut links between a store node and workers or
users, and attached about 80% of the imports. The map and value sizes were temporary edits of `tasks.py`; only attaching is now in the short test.

| Commit | Tasks per map, largest value | Seconds | Operations | Executions | Attached imports | Entries reclaimed | Reports |
| --- | --- | --- | --- | --- | --- | --- | --- |
| dcad704 | 16, 2.5 MB | 200 | 1,496 | 13,416 | 0 | 3,784 | 1 |
| 8086db7 | 16, 2.5 MB | 220 | 1,728 | 13,635 | 39 | 3,516 | 0 |
| 84ea34f | 600, 2.5 MB | 200 | 1,287 | 300,652 | 30 | 18,615 | 0 |
| 4be8613 | 3,000, 20 MB | 240 | 834 | 1,050,396 | 20 | 24,025 | 0 |

The one report was `explained-failure`: a paused client died of SIGHUP in the second when the shell that had launched the run exited.
A stopped `sleep` dies the same way under that launcher, so the cause is outside recell. The later runs used `setsid`.

## Files, Zarr, the kernel and bad disks

The first five runs saw only values. Output publishing, entry history, worker caches and input checks were then rewritten, so the check
gained a second kind of user and six rules. The first kind's workload, seeds and limits are unchanged. Two failures became explicable, each
only with its recorded fault: a run on a full store, and an `fsck` finding on a corrupted node before the final reading.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who rewrites an input from another machine? | An independent writer: its changes would overlap runs and make them volatile, which hides a stale hit. Not built. | An uncached task that ignores the dataset's path. The reader starts as soon as it returns. A rewrite that failed or ran twice may land later, so its versions stay allowed. |
| When is another user's text a wrong answer? | Always: any program reads it during a race. Only in a run that was alone: with 60 users, few provably are. | In a run that was alone, or in any restored cell. The cell records the operation that executed it. |
| Where does a Dask call get its nonce? | `os.urandom`: each `compute()` then gets its own sample, by design. | The clock. |
| How is a worker's cache corrupted? | In place: that also changes pages that a task has mapped, which a bad disk does not. | By a rename of a damaged copy with the same times. |

The defect that ignores a full staging disk went unreported at first: the supervisor starts with `-S` and never imports `sitecustomize`.
In the second local run, `gc-progress` at first judged nothing, because the fault was recorded under its node id. The count in the summary showed it.

| | One machine | One machine, with store damage and flapping | Rehearsal | Full (854ad8f) |
| --- | --- | --- | --- | --- |
| Machines, users, seconds | 1, 5, 150 | 1, 5, 150 | 11, 8, 50 | 24, 60, 300 |
| Operations | 698 | 656 | 298 | 7,755 |
| Values read; output files inspected | | | | 198,954; 4,558 |
| Executions; distinct results | | | | 21,656; 20,981 |
| Reads of a dataset; stale files | 182; 0 | 192; 0 | 35; 4 | 979; 4 |
| Executions that read another's text; restores of those | 13; 0 | 13; 0 | 3; 0 | 62; 2 |
| `gc` finished under flapping | | 5 of 5 | | 7 of 17 |
| Blobs missing in the final `fsck` | 0 | 0 | 0 | 4 |

Each ran once. One machine showed none of findings 8 to 11. The full run had 3 MooseFS machines, 6 with stores, 9 with workers and 6 with
users, 108 cores in all. Inputs were on a second mount with a 60 s attribute cache. It had 11 node kills and 15 pauses, 3 partitions, 70 s of
flapping, 10 rounds of bit flips in one store's packs and one in its index, 226 rounds in workers' caches, and a full disk on one store and one
worker. The first `fsck` afterwards repaired about 200 corrupt copies. Cycles reclaimed only 585 entries, so the run is a weak test of deletion.
Its machines had 2 to 8 cores. It also had power losses, replaced disks and lost replication batches, and at the end all 21 machines
other than MooseFS's lost power under load. No rule failed other than those of findings 8 to 11.
In the rehearsal, one 4.5 MB file was still in a hidden handoff directory at the end; the full run left none.

## Findings

1. **A clock step expired live sessions.** The collector compared a session's deadline, from another node's wall clock, with its own.
   With a clock an hour ahead, `gc --keep-unused 0s` deleted what a running script held, and the tasks gave second values: 33
   violations in `test_collection_during_a_script`. Sessions now expire after a number of polls that show no renewal.
2. **`gc` and `fsck` were quadratic in the number of imports.** Every task was marked in every namespace. With 730 imports `fsck` had
   not finished after 240 s, against 14 s for the main cluster. Marks now carry their namespace.
3. **A command that starts while every store node is restarting fails** with "The cluster is unreachable", whereas running commands
   wait. 19 operations failed with that message. P5 allows it, and it is unchanged.
4. **On one machine, a paused node could hold the SQLite coordinator's write lock.** The fence scenario once saw no failover for 300 s
   after it paused the controller, and its script waited without an error. Commit ff2fc37 made the scenario avoid such pauses, which hid
   the defect and is reverted. Transactions now run in a child process that uses its pipes only between transactions.

   | Three alternating runs at load average 41 on 32 cores | In the node | In a child process |
   | --- | --- | --- |
   | Failover within 15 s of pausing the controller while the lock was held (one run) | No | Yes |
   | `test_paused_writer_does_not_block_other_writers` (one run) | Fails | Passes |
   | Create and open, ms | 5, 14, 23 | 34, 71, 28 |
   | Median write, ms | 0.79, 0.75, 0.78 | 0.93, 0.87, 1.06 |
   | Median read, ms | 0.13, 0.15, 0.16 | 0.20, 0.13, 0.30 |
   | Additional resident memory, MiB | 0 | 12 |

   A shorter lock timeout was not tried, because SQLite cannot take a lock from a live process. For the same reason, stopping the child
   itself, by its pid or with a cgroup freezer, can still block writes. It has its own session, so job control does not reach it.
5. **`test_replaced_disk` did not always trigger `one-result`.** With one copy acknowledged and one disk replaced, the other two rules always
   failed, but `one-result` was missing in 7 of 12 runs on Python 3.13 and 0 of 12 on 3.11. Commit 8457a8f replaces every disk in turn, which also
   exposed [an early return from the recovery wait](recovery-under-load.md). A separate check found the new test at least as strict: its
   assertions are the same, and the product must survive three replacements. It caught the defect in 12 of 12 runs on each version.
6. **A kernel could hide a racing winner that read other variables.** This came from reading the code; the workload's cells always read the
   same variables. Before it published, a kernel checked only the read sets of its own lookup. If its set was already indexed and the winner's
   was new, it kept its result, and the winner's rerun returned that result too. The interval was the loser's whole execution. The kernel now
   fetches the current sets first, at one lookup per executed cell. [An interval of one round trip remains](cell-races.md).
7. **`test_power_loss[skip_fsync]` did not always trigger `one-result`.** Once, both topics kept an entry whose blob was lost, so their readers
   raised `ResultDivergedError` before they saw a second value. The scenario now also saves a topic of inline results. Its assertions are the
   same, and it caught the defect in 6 of 6 runs on each of two interpreters.
8. **MooseFS reports an overwrite up to a second late.** A kernel that repeated its cells right after another machine had overwritten
   inputs in place reused the old results. The attribute cache was not the cause. On a default mount of 3.0.117, a forced `statx` showed
   the new times 0.08 to 1.04 s after `close`, even with `fsync`, while a read already gave the new bytes. A truncating write showed at once.
9. **A rewrite within one timestamp tick hid a race on an output path.** Four runs on two machines wrote texts of equal size to one path.
   One read another's text and was saved. The file's version at `close` was its inode, size and modification time, which MooseFS keeps in
   whole seconds, and inotify does not see other machines. This cause was read from the code.
10. **GC deleted the blobs of a variant that was archived during a cycle.** Two entries of Dask input blocks had lost both their result and
    their observations, and no node had logged those blobs as corrupt. The sweep marks a surviving key, and the trace reads it again later.
    A variant that moves to its own key in between is seen by neither. A simulation reproduces that loss, even for an open session. No reader
    in the run needed the two entries.
11. **Concurrent `gc` commands queued, one cycle each.** Under load a cycle took 5 to 55 s, and commands arrived faster. The ten failures
    had waited until over a minute after the flapping, and ended under later faults. Four reported 120 s of unavailability at the start of a
    partition, although other cycles had finished during that time. The queue also kept the flapping node out for 70 s after it was healthy.

## After the fixes of findings 8 to 11

Checks on MooseFS now wait for late timestamps, a cell's file is hashed when it is closed (0bb2ea5), GC marks the references of every entry
that leaves a key (2eb5124), and waiting `gc` commands share a cycle (5f3e4ba). The same fault plan then ran once at 6edba0e.

| Measure | Count |
| --- | --- |
| Operations; values read | 7,997; 210,951 |
| Executions, for 20,200 saved values | 20,787 |
| Output files inspected; Zarr datasets read | 4,259; 915 |
| Runs that raced on a shared output path | 64 |
| `gc` commands that finished while a store node flapped | 27 of 27 |
| All `gc` commands: finished; interrupted; failed | 116; 11; 0 |
| Entries reclaimed | 1,768 (246 MB) |
| Violations | 0 |

The planned replacement of a store disk was skipped because partitions were still recovering, so this run says nothing about it.

## Speculative edits, proxies, seals and tiles

The workload would have passed while hardly using these four. Its edits repeated three variants, and only a new source is executed speculatively.
Its maps were too small for a proxy, its payloads did not compress and so had no seal, and it reduced no saved Dask blocks. Commit 820d55b added:

- topics of 32 compressible samples of 140 kB, on which users race as on the others;
- two notebooks that get new edits, one of them right after a rewrite. One has effects in a cell and a task, which `fresh-input` now judges too.
  The other reduces blocks behind two summaries;
- a seeded defect for each notebook, and counters in the history, because a node's own metrics do not survive a kill.

Forcing every call through a proxy, as the short test does, would not race proxied calls with others. Each worker machine ran three
worker nodes of two slots instead, 27 in all. Each column ran once, with its own seeds.

| | 24 machines, d3dee00 | One machine with MooseFS, d3dee00 | 24 machines, ba8d53a |
| --- | --- | --- | --- |
| Users; seconds | 60; 300 | 6; 180 | 60; 300 |
| Operations; values read | 7,848; 255,421 | 964; 24,474 | 8,872; 294,424 |
| Executions; saved values | 28,603; 27,617 | 6,916; 6,911 | 29,191; 28,315 |
| Output files inspected; datasets read | 5,009; 991 | 912; 192 | 5,905; 1,159 |
| Speculations: confirmed; restarted | 108; 115 | 18; 22 | 117; 139 |
| Cells finished during a check; speculative calls | 74; 393 | 14; 104 | 88; 568 |
| Proxied calls; reservations; conflicts | 2,457; 1,787; 244 | 736; 529; 0 | 3,246; 2,335; 377 |
| Blobs verified by a seal | 2,377 | 1,061 | 2,467 |
| Tile tasks; rows copied between summaries | 208; 780 | 42; 164 | 229; 876 |
| Replaced disks: store; etcd | 1; 1 | 1; 0 | 1; 1 |
| Entries reclaimed | 9 | 1,914 | 1,197 |
| `gc` commands that overlapped the flapping: finished; still waiting | 15; 11 | | 10; 9 |
| Checkpoints loaded after the power loss | 1,129 | | 1,365 |
| Violations | 0 | 0 | 0 |

The runs on 24 machines had the earlier kinds of fault, and a map of 5,000 tasks on which two machines raced. The disk is now replaced before
the flapping, whose recovery had prevented it. In the first run that was at 38 s, and almost nothing was reclaimed. The second left the store
nodes alone for 110 s, and shortened the flapping from 70 to 40 s. No node log has a traceback. The second run left one 4.5 MB file in a
hidden handoff directory. With [the fuzzer](differential-fuzzing.md) beside them, they cost 33.4 and 27.1 core-hours.

The table counts each cycle once. The summary's `reclaimed_entries` counts a shared cycle for every command: 69 and 11,231 here. The 1,768 at 6edba0e
are probably too high for the same reason.

Not covered on several machines: reclamation while store nodes fail, a slow disk, clock steps, and an invalidation of 40,000 fingerprints at once.
No fault damages a blob between its primary and its backup, so the runs do not test the rejection of a wrong seal. A tile had 8 blocks.

### Further findings

12. **inotify merged two users' closes of one file.** One local run of the short test violated `own-write`: a run restored the other
    user's text. The kernel merges an event with an identical unread one. If the reading thread was late, the cell saw one close, and took the other
    writer's version for its own. Holding that thread reproduces it. Another kind of event between the closes keeps them apart:

    | Further events watched | None | Open | Modify (4f2ced8) | Both |
    | --- | --- | --- | --- | --- |
    | Undetected, of 9,000 races within 3 ms, with 12 processes on 2 cores | 2,090 | 529 | 188 | 201 |

    I first took the open event for a complete fix, because it passed the reproduction. The gap is only narrower: presumably both processes
    write before either closes. It is a documented limit, and the short test can still meet it.
13. **`gc` starves while different store nodes fail, and `gc-progress` does not see it.** No cycle of the main cluster finished in the first run's last
    195 s, or the second's last 150 s. In the first, a cycle took about 23 s under load. An `fsck` held the queue until 134 s, and no later interval between
    a store node's failure or return and the next exceeded 23 s. Locally, a cycle slowed to 12 s, with a restart every 8 s, ended after 88 s, once the
    restarts had stopped. The rule counts only commands that ended, so it reported 15 of 15 and 10 of 10. The run at 6edba0e also had 11 interrupted
    commands. Neither GC nor the rule has changed.
14. **The simulated power loss once failed before it restarted the nodes.** Its search for unsynced packs also walked the workers' `TMPDIR`, and `rglob` on
    Python 3.11 raises an error if a directory disappears. That cause is inferred, because the traceback was not kept. Commit 88d760b searches only the packs.

The check of release 0.4.0 is in [promise-check-0.4.md](promise-check-0.4.md).
