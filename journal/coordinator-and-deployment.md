# The coordinator client, its loss, and how nodes are launched

## etcd client

The plan was etcd3gw. Measured against a three-member etcd over TLS, it imports in 180 ms and makes 125 serial
transactions a second; `http.client` on the same gateway takes 46 ms and makes 135. Speed did not decide it. The interface
uses one etcd call, `kv/txn`, and the hard part is failover: a conditional write that is retried after it reached a member
can report a conflict with itself. The client must know whether a request left, so it connects and sends in separate steps.
It retries reads on any member, retries writes only after a failed connect, and otherwise reports an unknown outcome.
It also takes keys from memory, where etcd3gw needs files.

A transaction can read prefixes too, because a GC cycle must raise the epoch and read the roots in one snapshot.

etcd accepts any certificate from its trusted CA. With one CA, every user could have rewritten any notebook's ref,
so etcd has its own.

### Timeouts

A silent member is found by a timeout: 1 s for reads and 3 s for writes. `python -m benchmarks.coordinator_failover` pauses
etcd's leader and one of three store nodes together, as when their machine loses power, and reports the longest stall of a
client that writes and reads back (one loaded machine, four runs per cell).

| Paused etcd leader | Store node is not the controller | It is the controller |
| --- | --- | --- |
| Whichever member was elected (the benchmark's first version) | 1.9–2.0 s | 2.1–2.4 s |
| The member that every store node uses | 2.9–3.0 s | 2.2–3.7 s |

The short read timeout had a cost that the contract test missed. Reading 10,000 records of 700 bytes took 0.7 s, and
100,000 timed out on every member, so GC and backups would have stopped for good once the run history grew. Reads now come in
pages of 1,000 at the transaction's revision: 0.3 s and 4.3 s (one run each).

## An etcd member with an empty disk

A member that returns empty under its old id has forgotten its votes. `recell node` asks the other members whether this
one has ever published a client URL; if so it removes the member and adds a new one. A test replaces all three disks in turn and
finds every record. An old copy of a disk is not detected, and the manual says so.

## A coordinator that lost everything

Restoring the whole key space is wrong: an old placement map names replicas that have since missed writes. The backup
therefore holds only what cannot be rebuilt (refs, runs, imports, audit events), and store nodes restore the map from their disks.

That recovery creates a hazard. A cluster with a new, empty coordinator comes up healthy with no refs, and scheduled GC then
deletes every checkpoint. The first guard was an "initialized" key, which a store node with data requires. It has a hole: a
new store node with an empty disk writes the key. The key now holds a random value, which each store node remembers in its own backup file.

## Launching

etcd members are nodes with a role, started by `recell node`, which `exec`s etcd. Pid files, logs, status, restart and the
remote shell then need no second implementation. Liveness is a POSIX lock on the pid file, not the pid: the kernel drops it
on SIGKILL, it survives `exec`, and forked task processes do not inherit it.

Stopping all three etcd members at once made `cluster down` take 7.3 s, which matches etcd's timeout for handing leadership
to another member. They now stop one at a time, and it takes 2.6 s.

The first launch from a host list never formed a quorum: etcd compares a peer's source address with its certificate, and a
host with several addresses connects from another one. That check is now off, since the separate CA already identifies members.

| On one shared 32-core machine | Result |
| --- | --- |
| 10,000 tasks of 5 ms and 16 KiB, 3 store nodes and 3 workers (three runs) | 21.4–21.9 s |
| The same with a rolling restart of every node, alternating with the above | 22.7–22.8 s, exactly 10,000 executions |
| `cluster up` with 20 store nodes and 60 workers (one run) | 3.4 s |
| A one-task script on the embedded cluster: new, stopped, running (one run each) | 1.7 s, 1.2 s, 0.4 s |

## Batch systems

| Library | Why not |
| --- | --- |
| dask-jobqueue 0.9 | It launches Dask workers. Not tried. |
| pysqa 1.1 | Installing it downgrades pandas, in an environment whose versions are part of every fingerprint. |
| PSI/J 0.9 | It also resolved to an older psutil and packaging. Its SLURM script runs the program under a wrapper shell and sends the scheduler's output to `/dev/null`. |

Three commands per scheduler (submit, list by name, cancel) are less code than an adapter. The scaler finds its jobs by
name and cancels only pending ones. Workers end themselves when idle or near the time limit, which works the same on
SLURM and PBS and leaks no allocation when the scaler dies.
