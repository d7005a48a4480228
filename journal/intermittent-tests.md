# Intermittent tests

**Problem.** A release needs about 5,000 test executions to pass in one run. Four tests had each failed and then passed, with no
known cause. Repeating a test reproduced none of the two for which that was tried. What worked was reading the files that a failure
left, running the test at old commits, and forcing a suspected condition. Two of the four led to faults in the product.

| Test | Cause | Wrong part | Evidence |
| --- | --- | --- | --- |
| `test_run_waits_for_an_absent_attached_bundle` | Random digests chose which blob was missing | The test | The failed run's bundle and report |
| `test_tasks_that_change_no_library_state_share_a_process` | A regression, which an unrelated commit ended | The product, before 0.1.0 | Bisection, and the reported change |
| `test_cell_that_returned_before_its_tasks_adopts_a_racing_winner` | Probably IPython's locked history database | The product | Forced; the original output is lost |
| `test_store_opens` | Probably another cluster at an address in the fixture | The product | Forced; the original output is lost |

## The absent bundle

Both variants timed out in one test process, waiting for a file that the last cell creates first. The guesses were that the run had
raised at once, or that earlier tests had changed the shared cluster. Both were wrong: the run's report showed that it had waited 120 s for
the bundle, as it should.

The test damaged the largest pack, so that the bundle stayed attached and the other packs were ingested. Packs hold 16 blobs in the order
of their digests, and the 31 blobs here are 30 random chunks and the 232 bytes of the variable `block`. In the failed run the variable was in
the damaged pack. A cell's variables load before it starts, so the run waited before it could create the file. The variable is in the first
pack with probability 16/31, and that pack is then the larger one if the 65-byte size table is in the other (15/30): 26% of all runs. The
variants failed together because their task was the same, so the second reused the result of the first.

The test now damages every data pack and stores chosen blobs itself. Five variants lack the variable, the result's root or half its chunks, in
the kernel or in a task. `wait_until` takes the background work, and reports its exception.

## Tasks that share a process

The guess was timing: a garbage collection or a late preload that ends a process. But 24 runs on two contended cores passed, and 1,500
tasks used two processes, against a limit of three.

Every third source commit of the last 126 before 0.1.0 then gave one contiguous range of 18 failures, each with 12 processes for 12
tasks. Commit 4a46845 wrapped `numpy.random.seed` in each task process, after the fork server had recorded the state of libraries. The wrapper
counted as the task's change to numpy, and `find_changes` names exactly that. Commit de3d36f, which rewrote that comparison for another reason,
is the first to pass again. The test was right and deterministic; it only seemed intermittent because the source changed between runs.

## The racing winner

The name suggested a race in adopting the winner. None was found:

| Attempt | Failures |
| --- | --- |
| 0.1.0, four at a time on two cores | 0 of 40 |
| Random delays of up to 0.3 s before 3% of the statements that save, publish and adopt a cell | 0 of 60 |
| Each source commit from the test's own to 0.1.0 | 0 of 72 |
| An exclusive lock on `history.sqlite` while the last cell waits, in 0.1.0 and in 0.2.0 | 2 of 2 |

All kernels of an account share IPython's SQLite history. After 5 s without its lock, IPython's thread prints an error, and ipykernel
adds that to the running cell, whose text the test compares. That message stopped four seeds of [the fuzzer](differential-fuzzing.md), so the timeout
does occur under load.

Forcing this showed a wrong answer: the message was saved with the cell, and every later restore showed it, also to colleagues. Home
directories on NFS make that likely. The kernel now sends the history's messages to its log. Disabling the history would also have worked,
but consoles use it. Each kernel of the tests has its own IPython directory too, because some run plain ipykernel.

## Ports

The guess was that another launcher took a port between `cluster init` and `cluster up`. That is unlikely, because `init` leaves each port in
TIME_WAIT, which other launchers avoid for a minute. But the fixtures' placement maps hold the four addresses at which they were
written, and nodes and clients try those until the map is updated. With a second cluster started there, `cluster up` failed for both fixtures:
"the peer and this credential belong to different clusters".

Users on one login node can meet this: a store node is down, someone else's cluster takes its port, and clients fail although the other
replicas are up. A foreign certificate now means that this node is unavailable. It is an authentication error only if every store address has one.

Programs other than recell ignore the reservation, and it expires. The options for that:

| Option | Covers | Cost |
| --- | --- | --- |
| **`up` replaces the occupied ports of nodes that have never run** | The gap after `init` | Files issued in that gap list an old address, which `up` says |
| Replace those of any stopped node | Restarts too | Breaks issued files, needs changes of etcd's membership, and would move a node that systemd is running |
| A random address in 127.0.0.0/8 for each cluster (not built) | Everything but listeners on all interfaces | Linux only, and firewall rules and tunnels assume 127.0.0.1 |

The S3 server and the proxy of the tests took ephemeral ports and released them, so any outgoing connection could get one. They now use the reservation.

## A timeout that did not depend on load

`test_connection_and_signal_wait_for_the_check` timed out in a loaded run of the suite at 25718bb, and then in 3 of 3 runs by itself. Its cell
started a thread before reporting its progress. Since ccc89b5, starting a thread waits for the check, which the test pauses until that report.
Commit d4a3111 had already replaced it by two tests without threads. The file's 51 tests then passed 9 runs, with 12 or 24 test processes on
8 cores, and one run in which every held call was denied at once, as if the heartbeats had stalled.

## Other dependence on order and load

- The shared cluster's fixture left `RECELL_CLUSTER` set. A test that did not request it used that cluster or the embedded one, according
  to the tests before it. It is now hidden from those tests.
- Three property tests kept Hypothesis's health check on generation time, which a loaded machine can fail.

## A run that waited forever on Python 3.12

One `recell run` under conda stopped at 10 of 12 tasks, although the queues had finished every call that they had received. The live process had
two matching threads, so it had two evaluators. `functools.cached_property` has had no lock since Python 3.12, and the progress thread can
use `Session.evaluator` while the first submit is still creating it. The second queue client then replaces the first one's handler.

Forcing a second evaluator reproduced the wait, and also gave one map the other's results, because both number their batches from zero.
ba8d53a keeps whichever is stored first. The other cached properties were judged by name only: they appear to be pure, or used by one thread.

## A second failure of the racing test

`test_cell_that_returned_before_its_tasks_adopts_a_racing_winner` once timed out in the winner's run, on a machine with a load of 55 on 32 cores.
140 repetitions passed. Pausing the worker of the gated task for 7 s reproduced such a hang: the task is leased again, both single-slot workers then
wait for the gate, and the winner's task gets no slot. That is the documented handling of a silent worker. The test now saves the winner's task first.

## Requests per chunk of a Zarr store

It failed in two of six CI stages: an unchanged run made 15.38 requests per chunk against a limit of 15, and an overwriting one 36.37 against 36. There were two causes.

- Threads repeat requests for the three directories above all chunks, by an amount that follows their timing. In eight runs each, an unchanged run made 1,047 to 1,081
  status requests at e679f642, and 1,031 to 1,077 afterwards. The count for the chunks' own paths was 14.08 in every run.
- **An overwrite became more expensive,** from 31.2 to 35.5 requests per chunk. It lists the old tree once more, by my reading because a cell now captures every tree that it
  removes, so that a partner's failed cell can restore it. That reading was wrong, since a cell captures only under an import.
  The listing was that of the backups of a run's inputs. They now get the removing process's own listing, and the count for the chunks' paths is 20.8, with a limit of 22.

The test now limits the two kinds of path apart. The limits for the chunks are within 3 to 12% of the measured counts. The sums are 31, 17 and 39.5, where they were 30, 15 and 36.

## Listings of a running node's files

`test_prune_delete_and_gc_return_disk_space` called `stat` on an index run that a merge had removed after the listing. Four other tests read a running node's directory in the same way.
All five now use `read_live_files`, which lists again if a file vanishes. Skipping the file would not do: its content has moved to one that the listing may lack.
The fault injectors stop the node first, or already tolerate it.

## Short timeouts and discarded waits

| Suspect | Finding |
| --- | --- |
| A ping timeout of 50 ms in `test_paused_worker_is_not_asked_until_it_answers_a_ping` | It runs in virtual time now, with the same numbers. |
| 5 s for the failover reserve to shrink | The default 60 s now. The test is about space, not speed. |
| An idle timeout of 1 s | Unchanged. Four commands that were stopped for 2.5 s at 6 to 17 points each all succeeded. |
| A parent's timeout of 5 s | Unchanged. Its four attempts give a task of 7 s a margin of 13 s. |
| The scripts' `wait_until`, which returns false | The wait for munge now raises. The other discarded waits are for an outcome that the script then compares, or for a cleanup. |

## Review of five earlier changes to tests

By a reader who wrote none of them, from the diffs.

| Commit | Verdict |
| --- | --- |
| ef04e81d, 69072ab3: requests per chunk | The limits for chunks are tight and deterministic. The sums for a first and an unchanged run are 1 and 2 higher than before, all of it in the part that follows the timing of threads. Accepted: it counts requests, and is no fault test. |
| 002dd000: a disabled logger | It applies only to the reference's ipykernel, so it can hide no message of recell's. Accepted. |
| 11f6b8bd: SIGTERM as an import's success | Only the test sends it, after a complete report; without one, parsing fails. The check is stricter, because it reads a pending checkpoint again. Accepted. |
| f8d07849: a bound on the search | It applies only to seeded defects, and a skipped seed does not count as a detection. Accepted. |

## A longer wait for stability in the simulation

After a change of timing, seed 3 of `test_random_faults.py` restarted one node five times beside a slow disk. That gives six probations, doubling from 10 s to 320 s, as documented, and the wait of 120 s ended first.
`wait_until_stable` now adds the longest probation in the map; its condition is unchanged. Two readers who did not write it accepted that, one after replaying the seed. A probation that is too long would now pass there, and
`test_probation_doubles_and_ends_with_a_restart` checks the durations.

## A prune that judged by an old measurement

A second reading of the new tests found that `reclaim_dropped_runs` compacted etcd only if the node's last poll, up to 10 s old, showed a shortage. Another node could then refuse runs for 600 s after a prune. It was not
reproduced. The node now measures first.
