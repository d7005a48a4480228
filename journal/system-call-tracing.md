# Observing inputs at the system call

## Problem

Python's audit events see no open by netCDF4, h5py or pyarrow, and nothing that a subprocess does.

## Options

`python -m benchmarks.tracing_overhead`: five alternating runs, median (range), Python 3.11, a shared
32-core x86-64 virtual machine at a load average of about 15.

| Operation | Untraced | seccomp | Audit events |
| --- | --- | --- | --- |
| Start the tracer, ms | | 87 (78-114) | 7 (5-11) |
| Empty task, µs | 0.7 | 2.6 (2.4-3.3) | 10 |
| Task that opens one file, µs | 4 | 195 (159-259) | 34 |
| Task that writes one file, µs | 392 | 1,000 (701-1,608), staged | 597, not staged |
| Each further distinct input, µs | 3.8 | 44 (37-55) | 21 |
| `stat` of a library file, µs | 3.0 | 26 (26-31) | 11 |
| `import xarray`, ms | 500 (455-587) | 735 (657-763) | 536 (497-838) |

Audit events are cheaper but incomplete, and were the fallback until [ptrace](ptrace-transport.md) replaced them.
`LD_PRELOAD` needs C code, and was not built.

- The supervisor is a process. A thread would deadlock whenever a C library opens a file while holding the GIL.
- The number of the observation is in shared memory, and the supervisor sends one message on the first
  access. An empty task therefore costs one `poll`, where collecting a log costs about 150 µs.
- A call that is only passed through takes 17 µs against 3 untraced. BPF cannot read the path, so library
  files cannot be exempted in the kernel. `import xarray` makes 5,756 intercepted calls, which explains
  80 of its 235 added milliseconds. The rest was not attributed. Workers avoid all of it by importing in the
  unfiltered fork parent. A kernel pays it once.
- Hooks in the process report through a probe of a reserved path. That orders them with the system calls,
  and works from forked children with no further channel.

## Raw system calls give needless reruns

Each of these would make an ordinary notebook rerun.

| Call | Rule |
| --- | --- |
| netCDF opens its output read-only, HDF5 opens it read-write, and only then is it truncated | That exact sequence, without `O_CLOEXEC` and in a process that has those libraries, is not a read |
| Pillow and pandas' Parquet writer `stat` their destination | Probes inside a short list of unconditional writers are dropped |
| Imports list the notebook's directory | The finder is untraced. An import by user code depends on the absence of `name.py` |
| `realpath` probes every parent of the installation and the home directory | Ancestors of roots and ignored directories are not inputs |
| `glob("*.nc")` lists a directory in which a later cell saves a plot | The pattern is part of the observation |

Dropping every probe of a path that is later written would be simpler, but it makes
`if os.path.exists(cache): load else: compute` stale.

## What failed

- With a 1 ms interval timer, 159 of 40,000 `os.path.exists` calls returned False for an existing file (1,364
  signals). A signal that arrives before the supervisor has received the call gives `EINTR`, even with
  `WAIT_KILLABLE_RECV`. `SA_RESTART` gave none, but would stop alarms from interrupting blocking reads. The `os`
  functions now retry once work has set a handler.
- All paths inside the notebook's directory were first recorded as relative. For a hard-coded absolute path, a
  colleague's copy then checks a file that the code does not read. Such a path now stays absolute unless the
  process may have derived it from its location.
- s3fs defines `exists = sync_wrapper(_exists)` in its class body and answers from a listing cache, so wrapping
  `_exists` saw nothing and no connection was made. The test against SeaweedFS found it.
- Making a subprocess depend on the whole environment is sound, but two logins never have equal environments, so
  no such task would be shared. It depends on the variables that its arguments and scripts name.

## Cost in cells

Five alternating runs at a load average of 34, median (range) in seconds, so only large differences mean anything:

| Work | Untraced | Before | After |
| --- | --- | --- | --- |
| Import numpy, pandas, xarray and pyplot | 1.27 (1.14-1.74) | 1.54 (1.39-1.57) | 1.25 (1.04-1.48) |
| Open and reduce a small netCDF file 100 times | 0.22 (0.20-0.29) | 0.41 (0.36-0.57) | 0.40 (0.36-0.47) |

The imports made 2,933 `stat` calls, 0.12 s in a profile, whose results the tracer discards. They now use a `statx` that
the filter passes. The adapter for xarray's handles went from nine `stat` calls per open to one, which I expected to show
and which was lost in the noise. Nine intercepted calls per open remain, eight of them made by xarray, netCDF and HDF5.

## Cached handles

Any library can cache a file's content, so no rule that reuses a task process after a read is sound. Passing
earlier reads on to later tasks is sound, but one rewritten file would rerun every task that followed its
reader. The process is replaced instead.

## Threads older than the tracer

A pool that `sitecustomize` starts has no filter, and a native read on it gave a stale answer. `SECCOMP_FILTER_FLAG_TSYNC` would
observe it, but would also filter the threads on which the engine imports and checks files; it was not built. Instead, work is volatile if
such a thread was active during it. For a Python thread that means any CPU time. The same rule for native threads would make every
matrix product volatile once `sitecustomize` imports numpy, so those count only if their `rchar` grew. A native thread that only
calls `stat` or `mmap` is still missed.
