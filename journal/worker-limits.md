# A worker's disk, descriptors, processes and memory

Stress runs exhausted each of the four, and a full disk kept failing tasks afterwards.

| Resource | Cause | Rule now | Measured afterwards |
| --- | --- | --- | --- |
| `TMPDIR` | The input cache had a fixed size, and evicted only after a successful write | It takes at most half of the space and yields it to others. Without room, a task process gets each input as a file in memory, one at a time. | Inputs of three times a 200 MB disk leave it half free. Tasks succeed when another program fills it. |
| Descriptors | `mmap.mmap` keeps a duplicate of its file's descriptor | Inputs are mapped through libc | A reduction of 600 inputs has 15 open |
| Processes | A task that waits frees its slot, so the worker started every outer task | Beyond two waiting tasks per slot, only more deeply nested ones are accepted | 200 outer tasks on 6 slots: 41 processes in the whole cluster, against 31 for a plain map |
| Memory | Only the task's own process was measured | Its descendants count too | A subprocess of 900 MB fails its task at a limit of 512 MiB |

## Options that were rejected

- Reading inputs instead of mapping them needs no descriptor either, but a reduction's memory could then not be reclaimed.
  That is now only the fallback beyond 32,768 mappings.
- A plain limit on waiting tasks deadlocks when the nesting is deeper than the limit. The limit per depth looked
  sufficient, until I considered memoized recursion: a deep call merges with a running task of a low depth, whose children
  every worker refuses. Passing the depth on to running tasks would be exact, but crosses queues, workers and their
  clients. Instead, an idle worker accepts an nth further nested task after 0.05 n² s, which is about 60 in an hour.
- Summing resident sizes would kill a task that forks a pool over one large array. Proportional sizes are right but slow
  to read, so they are read only when the sum exceeds the limit. A process that detaches itself from the task is not counted.
