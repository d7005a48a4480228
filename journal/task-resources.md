# Resources per task

**Problem.** In 0.3.0 every task got one slot and an equal part of its worker's memory. Five of six tasks of 1.4 GB failed on a worker with 4 slots and 4 GB.
`SLURMCluster(cores=8, processes=1, memory="6GiB")` limited a task to 768 MiB. No task could ask for a GPU, and a task longer than its job's walltime
used five jobs before it failed, without naming the walltime.

Times of real runs are from a shared 32-core machine with a load average of 15 to 35. Simulated ones use the real queues and slots (tests/execution/test_resource_scheduling.py).

## Who packs

Workers pull from every queue, and the queues do not talk to each other, so only a worker knows what it has free. Each pull therefore carries that, and the queue
passes over the lanes that do not fit. Two queues can fill the same room at once. The second lease then returns after 0.1 s, as a prefetched one does, and costs no attempt.

A worker that could not take a lane is not woken for it, and asks again whenever it releases something. Otherwise each tick would wake every worker that has a free
slot but a busy GPU, and a wake-up also shortens its leases. Leases with declared demands are not prefetched, since their room must really be free.

Not built: leasing a large task to a worker and letting it wait there. That binds it to a worker whose other tasks may take hours.

## Reservations

A lane that has its turn and does not fit asks the worker to save room. The task stays in its queue, so any worker can still take it.

Simulated seconds, on 2 workers of 8 slots with 1,500 tasks of 0.5 to 3 s, for three seeds. Each row removes one mechanism.

| Design | A task of 8 CPUs and 1 s | The same, while one worker has a task of 500 s | 30 tasks of 1 s, beside a backlog of 100 s tasks of 30 GB on one 64 GB worker |
| --- | --- | --- | --- |
| No reservation | 157, 158, 157 | 167, 170, 169 | 5.0 |
| One reservation per queued task | 3.6, 3.8, 3.4 | 2.7, 3.2, 169 | 5.0 |
| A reservation withholds its demand from all tasks | 3.6, 3.8, 3.4 | 2.7, 3.2, 5.3 | 108 |
| Chosen | 3.6, 3.8, 3.4 | 2.7, 3.2, 5.6 | 5.0 |

- A single reservation can land on the worker with the long task. So their number grows by one for each doubling of the wait. A wait of five hours makes 13 more workers
  idle in part, which is the price of not knowing how long tasks take.
- Small tasks are held back only if the large one would fit once they have ended. While another large task is the obstacle, holding them back gains nothing.
- A reservation would have made a colleague's edit wait for hours beside idle slots. A worker therefore offers extra slots when its free ones are withheld.
- Usage is multiplied by `cpus`. Memory and GPUs are not charged.

## Blocked parents

A parent that keeps its GPU deadlocks with a child that needs it. One that releases it lets every other outer task of the map start on that GPU. So a blocked parent lends its
resources to nested tasks only, and a reservation that only such a parent obstructs withholds nothing. A resumed parent may share a device with another parent's child.

## Memory

A declaration is a reservation and no limit. The worker kills only when the sum exceeds `--memory`, and then the task that is furthest above its reservation. With no
declarations that task is above an equal share, so a task that 0.3.0 allowed is not chosen. A hard limit per task would kill work for which there is room.

The retry goes through the client, which already resubmits calls that need another account or other staging. Every task of a lane then has the same demand, and the queue
needs no size per task. The queue chooses the amount, because it knows the largest worker and job shape. Powers of two keep the groups few.

16 tasks of 400 MB and 1 s on a real worker with 4 slots and 1 GB, alternately:

| | Seconds | Executions |
| --- | --- | --- |
| Undeclared | 14.6, 16.0 | 25, 27 |
| `memory="450M"` | 11.0, 11.1 | 16, 16 |

Raising the whole map's reservation after the first kill would save those executions, but one outlier would then throttle thousands of small calls. It was not built, and a notice
asks for the declaration.

A task that allocates faster than the check is killed by the kernel. SIGKILL alone does not show that, so the worker also requires `oom_kill` in /proc/vmstat to have risen.
The counter is the machine's, so another job's kill can cause a bounded number of needless retries. The test substitutes the counter; no real cgroup kill was tried.

## Threads and devices

Libraries read thread counts at import, so each count gets a fork server. Devices are set in the task process instead, which is then reused only for the same devices: a server for each of 8 GPUs
would evict all others. A task that declares no GPU still sees the worker's, because programs written for 0.3.0 rely on that. It follows that a worker with a GPU can offer no extra slot.
Only the variable was tested, with SLURM's mock GPUs.

## Identity

A parent's snapshot contains the `Task` objects that it names, with their attributes. The payload must keep the resources and the identity must not, so the function is encoded
a second time without them, only if it reaches such a task. A `Task` without resources has no such attribute, so existing fingerprints are unchanged. An argument is identified by
its stored bytes, so one that reaches such a task is serialized a second time too, and the fingerprint takes that content. A stored `Task` still counts whole.

## Saying that no worker can run a task

A queue cannot tell an impossible task from one whose job is pending, so `recell workers` reports its shapes to the queues. Failing at once would still be wrong after a failover, or while
the only large worker restarts. The notice is therefore immediate, and the failure follows after the 30 s that an environment mismatch gets. The embedded cluster cannot grow, so it fails at once.

The same report carries the scheduler's reasons. A real job with a limit of 1 minute gave its client
`The scheduler ended job-1: TIMEOUT (TimeLimit) after 1:26, with a time limit of 1:00`. The suite tests a cancellation instead, which takes seconds. PBS's reasons are untested.
Only a declared `walltime` keeps a task from an expiring job. A measured cost would block the task everywhere once it exceeded the longest job.

## A closed `SLURMCluster`

Cancelling its jobs races with the next submission, and a restored cell never calls `close`. So tasks and jobs carry an id of the cluster's options, and a job refuses the tasks of another id.
Draining the old jobs then only frees their allocation.

I expected `dask.annotate` to need only the layers of the live graph. A layer of an earlier cell is a placeholder without annotations until it is read, which a test with a restored
cell showed. They are collected as layers are translated.

## Independent test

| Finding | Fix |
| --- | --- |
| An edit of `memory` executed the calls again that received the task, or a function that names it. | The second serialization above. |
| So did an edit of a task that is a method, because the token of its class was a digest of the resources too. | The token's encoder inherits the omission. |
| `LocalCluster(resources=...)` followed by `resources=` failed, although it works in Dask and ran in 0.3.0. | See below. |
| `--resources GPU=1` with two processes and `--gres=gpu:1` declared two GPUs, so no worker could start. | The job's request is the maximum. |
| `local_directory` with an unset variable ended every job, and `python` refused `python3` of the kernel's own environment. | `/tmp`, and a comparison of files. |

A `LocalCluster` cannot give resources to a worker that others share. Dropping the demand would run all tasks at once, which is what the option is there to prevent.
So every worker has an amount of 1 of any name with the prefix `LocalCluster:`, and a task reserves its fraction of the declared cluster. No message changed.
The declaration is a Dask option outside the section `recell`, which every computation reads.

Nothing failed in a detached run through expiring jobs (tests/server/test_detached_workflow.py, 46 s on a shared machine), in `cancel` and a second `--submit` of a notebook with a
`SLURMCluster`, in three levels of nested tasks that each reserved most of one worker, or in memory kills by the worker below a blocked parent. A kill by the kernel remains untried.

## Cost

`python -m benchmarks.fair_shares --scenarios no-op --stores 1 --workers 3`, five alternating clusters for each version with three maps each:

| | Tasks per second, median (range) |
| --- | --- |
| Before | 32,400 (28,500-34,600) |
| With resources (dd52a611) | 32,700 (27,900-35,900) |

The additions are per lease and per pull, not per task.
