# Locks, `Client.run` and dask-jobqueue

Existing notebooks failed on `distributed.Lock` and `client.run`, and those with a `SLURMCluster` reused nothing.

## Locks

| Option | Outcome |
| --- | --- |
| A lock of the process | Enough for `to_raster`, whose writes run in the kernel, but it excludes no task. |
| `flock` in the notebook's directory | Needs a shared file system with coherent locks. |
| A queue of index entries | Fair, but each discarded entry is appended to a retired list, so the cost is quadratic. |
| One index entry per lease, taken by compare-and-swap (chosen) | Constant state. It is not fair, and waiters poll. |

Exclusion alone was not enough. Eight tasks that increment a file under a lock did not reach 8. A task's files are staged
until it ends, so a release must apply them, and the client must not publish them again later. A key that included the
session's user was also wrong, because a task's session has its worker's credential. The key has the notebook's directory.

## `Client.run`

Workers are shared and their processes are replaced, so there is no lasting process to call. The function runs once in the
kernel, as it does with `Client(processes=False)`. Environment variables and options then reach tasks in the usual way.

## Batch clusters

Submitting jobs in `cluster.scale()` would fail the main job: that cell is restored, so the edit below it would have no
workers. Making the cell volatile would submit jobs for a run that executes nothing. So `scale()` only records the request in
an environment variable, which is restored process state that no task depends on. The first task that misses starts
`recell workers`. A test under a real SLURM covers the first run, an unchanged run with no job, and an edit.

## Thread pools of imported modules

A module that computes at import left Dask's pool in the fork server with threads that counted as idle, and tasks then
hung. The child resets every inherited `ThreadPoolExecutor`. A package that starts another kind of thread is
[not preloaded](bugs/import-time-thread-hangs-task.md).
