# Task processes

All figures are from a shared 32-core virtual machine with a load average of 20 to 37, so trust the ratios.

## When to fork

**Problem.** A library cache can give a second task the data of a file without any system call. That task
then has no observation of the file and goes stale. The plan was a fresh fork after every task that touched a
file, estimated at 13 ms and hidden by forking ahead. The first version did that, and
a benchmark (now in `benchmarks.task_patterns`) showed 72 ms of slot time for a netCDF task that takes 6.7 ms in a loop.

The estimate was wrong because it left out copy-on-write faults and cold caches. In a bare fork of a process
with xarray and its 362 lazily imported modules (medians of 15):

| State of the parent | Task, ms | Page faults | Fork, ms | Exit, ms |
| --- | --- | --- | --- | --- |
| Modules imported | 42.6 | 3,794 | 8.1 | 11.2 |
| Also `list_engines()` called | 28.8 | 3,447 | 8.7 | 11.4 |
| Also one file read | 22.3 | 2,686 | 8.6 | 11.7 |
| Also 20 files read | 19.8 | 2,551 | 7.9 | 10.6 |

So no warm-up brings a fresh process under about 38 ms of CPU. Only the `list_engines()` call was kept.

**Options for reuse.**

| Option | Verdict |
| --- | --- |
| A task inherits the reads of earlier tasks in its process | Sound, but one changed file reruns every later task of that process. Not built. |
| Reuse if the number of allocated blocks is unchanged | A full LRU cache that replaces an entry passes the test. Not built. |
| Reuse if the task used only libraries known not to cache file data | Chosen. |

User code cannot keep data, because a function with mutable globals is loaded again for each task, and the
attributes of the modules that it names are compared afterwards. xarray's handle cache is emptied, and any
file that is still open ends the process. fsspec caches archive file systems, and an xarray backend plugin
can cache anything, so both are checked. The price is trust in a list: a new cache in a listed library
would go unseen. An unlisted library gets the fork.

Slot time per task in ms, median (range) of three, one worker:

| Task | Plain loop | Always fork | Reuse |
| --- | --- | --- | --- |
| `open().read()` | 0.02 | 10.3 (10.2-11.5) | 0.87 (0.75-1.13) |
| `numpy.load` | 0.1 | 12.7 (12.7-13.2) | 1.07 (0.91-1.31) |
| `xarray.open_dataset` and a mean | 4.0 to 6.7 | 71.6 (69.4-72.0) | 8.5 (8.3-10.7) |

The two columns are separate runs. In the same run as the last column, the netCDF task with a forced fork and
the `list_engines()` warm-up took 52.1 (50.4-52.5), so reuse by itself gains 6 times.

**What failed first.** Reuse did nothing for numpy and xarray. The serializer imports `importlib`, which was
not listed, and `open_dataset` adds a warning filter, which counted as changed process state. Filters are now
restored instead.

## State left in libraries

**Problem.** `xr.Dataset.seen = ...`, `library.calibrate()` or `csv.register_dialect` in one task changed the
results of later tasks in its process. Only the dictionaries of named modules were compared.

| Option | Cost per task | Verdict |
| --- | --- | --- |
| Fork after every task that uses a library | 10 to 65 ms | Only for unaudited native code, and for tasks that name a setter such as `register_*` |
| Compare all Python-level data with `LibraryWatch` | Microseconds for a small library; 3 ms for xarray, pandas and numpy | For unaudited libraries and what they use, and for code that names a library's container or uses reflection |
| Compare once per batch | Negligible | The tasks after the change would have to run twice. Not built. |
| Compare the modules and classes that the code's names can reach | See below | Chosen for audited libraries |

The last choice missed private state, and was replaced by a complete comparison (library-state.md).

The whole check, best of five loops of 5,000 at a load average of 35: 0.5 µs with no library, 6 µs with `math`, 11 µs
with numpy and 15 µs with xarray. It used to include `getcwd`, which the tracer intercepts: 15 µs by itself with an idle
supervisor. A `statx` that the filter passes replaced it.

Preloading was a second channel. A library that one group preloaded could patch numpy for every group, and libraries
read the worker's environment variables at import instead of the client's. A process now refuses a group in either case,
and the worker keeps up to eight fork servers, keyed by those variables and libraries. Keying by the whole environment
would give every login its own server.

## Many library configurations

**Problem.** Queues serve groups in rotation, which is the worst order for a cache of eight fork servers. With more
configurations, every lease of 0.1 s imported its libraries again. With fewer, each switch still closed all idle processes.

One slot, 200 tasks of 10 ms per configuration, each using xarray and h5py. One run each, on a loaded machine:

| Version | 6 configurations, 12 s of work | 12 configurations, 24 s of work |
| --- | --- | --- |
| Before (f7a999a) | 20.4 s, 62 processes | 248 s, 205 fork servers |
| Idle processes survive a switch | 18.2 s, 6 processes | 177 s, 144 fork servers |
| Also, for 15 s after an eviction, the worker asks for the groups of its remaining servers | No eviction | 40 s, 16 fork servers |

The preference defers only long backlogs, so a small edit still overtakes. It expires, so a group that no worker has loaded
cannot starve. Raising the limit instead would keep a loaded xarray per configuration on every one-core worker.

## What a fork per task still costs

A netCDF task takes about 70 ms in a new process and 11 ms in a reused one. 30 ms of the difference is in the task itself, which
runs cold and copies the fork server's pages. Another 25 to 30 ms passes between two tasks. Listing `sys.modules` in the fork
server instead of each process saved 4 ms of CPU time. Preparing or prefaulting a spare process would help only where cores are idle,
and was not built.

So the aim is to need fewer forks. A task that read a file and also used `logging`, `gc`, `configparser` or `yaml` took 20
to 38 ms, and now takes 2 ms. Listing `logging` as not caching failed a new test at first: a task can keep file data in an attribute of a
logger. That also showed that a disabled logger stayed disabled for later tasks. Loggers are now compared. `threading`
and `traceback` stay unlisted, because thread objects and `linecache` are not.

## Batches without losing results

A no-op task cannot afford a round trip to the worker, so a process gets up to 2,048 tasks at once. That
raises two problems: a crash must cost only the task that caused it, and one endless task must not hold back
those before or behind it.

The process appends each record to a memory file, which does not wake the worker but survives a crash. It
takes one byte from a pipe before each task, as make's jobserver does, so the worker revokes the unstarted
tasks atomically by draining the pipe. Counters in shared memory would avoid both system calls, but Python
has no compare-and-swap.

## Wrong answers found while building

- A worker moved a finished task's files into position after its client had been killed. That could overwrite
  the files of a later run with another threshold. The worker now asks the queue whether the submitter
  still waits.
- `f(dataset)` with no xarray global did not depend on xarray's version. Imports by unpickling and by user
  code are now recorded as observations.
- A worker read its package versions once, so after `pip install` no worker matched. It now watches the
  library directories and replaces its fork server.
