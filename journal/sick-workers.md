# Sick workers

**Problem.** A worker that sends heartbeats was trusted completely. With one of 8 lacking the input mount, it failed each task in milliseconds
and so took most of the map. A hung mount held the map indefinitely. A `cache=False` task that caught the `FileNotFoundError` had its fallback served.
The error named no worker.

## Results

`python -m benchmarks.sick_workers --timeout 25 --python RELEASE THIS`, and again with `--tasks 14`: 3 store nodes, one-slot workers, tasks of 1 s.
Seconds for the whole process, median (range) of 3 alternating runs. The 32-core machine was shared, with a load average of 15 to 60.

| Case | 0.3.0, script | Now, script | 0.3.0, `recell run` | Now, `recell run` | Executions per task now |
| --- | --- | --- | --- | --- | --- |
| 56 tasks, 7 workers | 9.5 (9.0-9.8) | 9.8 (9.8-10.1) | 10.2 (10.0-10.4) | 10.2 (9.7-10.8) | 1.00 |
| 8 healthy workers | 8.9 (8.9-9.1) | 8.4 (8.2-9.3) | 9.2 (8.5-9.5) | 9.1 (8.9-9.3) | 1.00 |
| One lacks the mount | fails | 9.4 (9.4-9.6) | fails | 9.9 (9.4-10.1) | 1.07-1.18 |
| The same, with `cache=False` and a fallback | wrong answer | 9.5 (8.8-9.8) | wrong answer | 10.3 (9.2-11.3) | 1.21-1.38 |
| One hangs on the mount | no end in 25 s | 10.0 (8.6-10.1) | no end in 25 s | 10.0 (8.9-11.0) | 1.02 |
| One runs at 5% | 11.0 (10.0-11.7) | 9.8 (8.7-9.8) | 11.9 (10.7-12.6) | 10.3 (8.9-11.1) | 1.02-1.04 |
| 14 tasks, 7 workers | 2.6 (2.5-2.7) | 2.6 (2.4-2.7) | 2.8 (2.7-2.8) | 2.8 (2.8-2.9) | 1.00 |
| One of 8 runs at 5% | 11.1 (10.6-11.6) | 3.3 (3.3-3.4) | 11.6 (10.8-12.0) | 4.0 (3.9-4.5) | 1.07 |

The target of no failure within twice the time of 7 workers is met in every run. The benchmark's "edit" is a notebook of two cells whose second has changed.

## Whose failure is it?

| Option | Result |
| --- | --- |
| Repeat every failure on another machine | Not built: a bug at the end of a 10-minute task would show after 20, and a failing map would run twice. |
| Repeat every `OSError` | The first plan. A mistyped path would wait for a free slot elsewhere, and it misses fallbacks and empty globs, which raise something else or nothing. |
| Let the client check the paths that the attempt found absent | Chosen, for absence. A path that the client lacks too costs one `stat`. |
| Trust the client alone | Not built: a login node has files that no worker has, and volatile tasks that probe them would fail. So a majority of up to 5 other workers must have the path too. The suspect is asked as well, which rules out a file created meanwhile. |
| Confirm elsewhere what nobody can check (`EIO`, `ENOSPC`, `MemoryError`, crashes, untracked paths) | Chosen for the rest. The first task to reproduce an error ends confirmation for its `map`. |

Two sick workers are the idle ones, and would confirm each other. So workers that have had such errors are passed over while they are a minority, and a map
of short tasks gets a third opinion. Without the third, 15 or more of 60 tasks failed in 2 of 3 simulated runs with two crashing workers.

## Which task gets a second attempt?

[Hedging by age](stragglers.md), in commit 6323ac9, lost because a queue cannot tell a slow machine from a long task. The worker can: `/proc` shows whether
the task is in one file operation, or runnable without CPU time. I compared both signals in the simulation, with 100 healthy log-normal tasks (mean 1 s,
sigma 1) on 8 workers and 3 queues, for 3 seeds:

| Signal | Executions per task | Seconds |
| --- | --- | --- |
| The worker reports a stall (none does in this simulation) | 1.00, 1.00, 1.00 | 19.3, 19.0, 12.4 |
| Older than 3 s, with the present budget | 1.05, 1.06, 1.02 | 19.6, 20.1, 12.9 |
| Older than 3 s, no budget | 1.08, 1.08, 1.02 | 19.6, 20.1, 12.9 |

A budget large enough to rescue a small map cannot hold age to 1.01. On real processes, 3 maps of 200 CPU-bound log-normal tasks had 600 executions, at a load
average of 48 to 56 on 32 cores. The price is that a task which is slow without stalling is still waited for.

Killing the first attempt and starting again would have been simpler, but a false alarm then doubles a task's time. With two attempts, the queue arbitrates once:
whichever asks first, before an effect or a report, gets the claim. The rest of the queue never sees two attempts. A task's first connection now passes
the same gate as a change of a real file, so a race cannot send a request twice.

## Who decides the quarantine?

Each queue sees a fraction of the tasks and forgets everything at a failover. So queues confirm faults against peers, and the worker adds them up and announces
its own quarantine. Queues enforce it, because only they know whether any other worker can run a task.

## What it costs a healthy cluster

Node CPU time for 300,000 no-op tasks on 1 store node and 2 workers, commit 6fe9186e against its parent, range of 3 alternating runs at a load average of about 60:

| Mechanism | Before | After |
| --- | --- | --- |
| Bookkeeping in the worker, per task | 8.9-9.6 µs | 10.2-10.6 µs |
| Bookkeeping in the store node, per task | 29.3-31.4 µs | 30.5-31.8 µs |
| Sampling: a worker's share of a core while one task sleeps for 6 s | 0.17-0.25% | 0.67-0.75% |

Sampling slows from 4 times a second to once in 2 s as a task ages. I did not time the rest, which only some tasks pay: one local round trip at a task's first
connection, and a `stat` on the client for each absent input of a failed or volatile task. Confirmation costs executions only after a system error.

## What went wrong

- **Quick failures poisoned the lease size.** The first version took 8.7 s for 28 tasks, against 4.4 s. The queue had learned the sick worker's milliseconds, and gave three
  workers all the repeats, which their own estimate of 1 s per task let them keep for 6 s. A lease now carries the queue's estimate, and is late at 4 times that.
- **I first left out the worker's own threads.** They hash a task's inputs after it ends, so a mount that hangs in the middle of a map blocks them and not the task. They are sampled too.
- **A FIFO is not a hung mount.** On FUSE the tracer's supervisor hangs as well, and would block every later task of its slot. It is replaced with the killed process.
- **An unbounded wait for confirmation hung a test.** A crashing parent waited for a third worker, whose only slot its own nested task held. A single call now needs two workers,
  and the wait ends after 30 s unless other workers are running the same map.
- **A parent on the sick worker** rejected its healthy children's results as mismatches. It now passes those paths to its own client.

## What independent testing found

One run each, on 3 one-slot workers of which 2 were busy for 70 s:

| Case | Before | After | Rule |
| --- | --- | --- | --- |
| The idle worker lacks the mount | both tasks failed | both succeed | The 30 s bound suits a suspicion. A worker that is known to lack the path stays excluded while any other can run the task. |
| A mistyped path in h5py, as in pyarrow | error after 32 s, 2 executions | 1.4 s, 1 execution | Their `FileNotFoundError` has no `filename`, so the absent inputs are looked for in its message. |

A missing program, `MemoryError` and netCDF4's "Unknown file format" still cost a second execution, and so up to 30 s on a busy cluster.
Of 60 healthy tasks that slept, polled, synced files, used pools or waited 4 s on a named pipe, one got a second attempt; the probe cannot tell a named pipe from a hung mount.
No TCP connection, UDP datagram, append or SQLite insert was repeated after `EIO`, from Python or (TCP and appends) a shell.

The promise check ran with a second fault inside each stall: frozen or throttled tasks on one of 5 workers, while a store node or another worker was killed or paused.
It found no violation in 128 operations on files, with one more worker lacking the mount, nor in 206 on values and nested tasks. The queues still counted 12 second attempts at the end.

## Fallbacks that hid a fault

Three tests each gave a wrong result with one sick worker of three. I did not time the fixes.

| Case | Rule |
| --- | --- |
| The task catches `EIO` or `ESTALE` | It is volatile, and the client repeats it on up to 3 other workers. |
| It finds a file below `RECELL_IGNORE_PATHS` absent | If the file is still absent afterwards, the worker compares with its peers before it saves the result. Making every such task volatile would rerun all that probe a cache. |
| An unsaved outcome listed only some entries | Its listings travel with it. If the client's differs, the entries that are older than the call are compared. |

**Seeing a caught error.** The tracer sees a system call's arguments but not its result, and Python 3.11 has no cheap hook for exceptions. Reading the inputs again
misses a transient error and any ignored file, so it serves only for programs and native code. CPython looks up the errno of every new `OSError` in a dictionary
of subclasses. A key with the hash of `EIO`, which equals nothing, observes that lookup and costs other errors nothing. I first searched for the dictionary
with `gc.get_referrers`, which found nothing: a dictionary of static types is untracked. It is now located in the interpreter's state, and checked before use.

**What cannot be detected.** An `EIO` that a program hides, and that a later read does not meet, leaves no trace in any process of recell. A listing of an
ignored directory differs between healthy workers too, since logs and local caches are what users ignore.

**A review of the hook.** It was read, not fuzzed. Addresses are read through `/proc`, and the one direct access follows a check of the object's type, so a changed layout makes the hook absent, and
`test_task_that_catches_a_device_error_is_repeated_on_another_worker` fail. `sys.settrace` would slow every call, and Python 3.11 has no `sys.monitoring`. The hook also fires for an `EIO` that Python code
constructs. Among the installed libraries, s3fs does so for each error code that it does not know. A task that caught one had used the network, and so would have failed as on a sick worker. s3fs is now exempt.

## A file system that is slow for everyone

On [400 workers](time-breakdown.md), the first runs saturated MooseFS. A lease took 0.3 s at the median and 5.7 s at p99, and 46 quarantines
hit healthy workers. "Half of the workers" never applied, because the delays were a heavy tail and each queue sees a sixteenth of them. The
stalls were spread over many machines, which sickness is not, so a stall now counts only while at most a tenth of the machines, or two, have
had one. Second attempts still start, so a hung rack holds up no task. The price is that its workers keep receiving tasks. A second run on
other machines still had 21 such quarantines, so the rule was not sufficient.

**Why.** All 21 followed a single stall of 1 s, on 16 machines. Each of the 16 queues counted only the stalls of its own tasks, and so could charge five machines
before it knew better. The workers' spans show that in the 30 s before each quarantine, 7 to 33 of the 50 machines had a lease with over 1 s of waiting per task.
That is not quite the probe's definition of a stall, but it is above the limit of five each time.

A worker now tells every queue, in its condition, whether it has had a stall in the last minute. That costs a healthy worker nothing.

| Machines with a stall | An overtaken stall |
| --- | --- |
| Up to two, and at most half | Starts a quarantine |
| Up to a tenth | Is an ordinary fault: it takes three, and a tenth of the worker's tasks |
| More | Does not count |

In the simulation, with 24 machines, 6 queues and one attempt in 8 slow, the quarantined workers fell from 8 to 0 for both seeds. It was not repeated on real machines.
T44 holds, in two runs at a load of 30 to 50: 56 tasks took 8.7 to 9.0 s with a hung or slow worker and 9.0 s on 7 workers, and an edit of 14 took 3.4 to 3.6 s against 2.6 to 2.8 s.

Requiring two stalls of every worker was the other candidate, and was not built. Under overload a worker soon has two, and a hung one would hold up a second task.
The price of the chosen rule is that a worker which hangs within a minute of an overload keeps receiving tasks, each of which is rescued by a second attempt.
