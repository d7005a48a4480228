# Observing libraries in tasks, without guessing from names

## Tasks that regrid and compile

**Problem.** Tasks that use xESMF and xclim got a new process each, and each compiled xclim's numba functions again. In one
process, the first such call takes 4.7 s of CPU and the next 0.05 s.

16 tasks on four workers after a warm-up, with conda-forge's packages. Single runs at load averages of 25 to 55, each beside a
run of dask.distributed:

| Version | recell | Processes | Dask |
| --- | --- | --- | --- |
| esmpy audited | 24.2 s | 16 | 1.97 s |
| Also MPICH's file in /dev/shm is no output | 33.7 s | 16 | 0.53 s |
| Also its open descriptor is no retained input; compilations shared between processes | 0.38 s | 4 | 0.42 s |
| The same, but each task appends to `sys.path` and so ends its process | 2.13 s | 16 | 0.72 s |

The guess that esmpy's native code was the only cause was wrong: three things each ended the process. The last row is what an
unknown native library now costs, and is the gain of sharing compilations by itself.

**Reusing a process after unknown native code** was rejected. A counter in a C global would reach the next task, and a test has
exactly that. Hashing the library's data segment would catch the counter but not the heap, and was not built.

Reuse was built once polars was no longer listed (7b01347, removed in the next commit). It keeps a process whose task touched no file and changed no Python
object. 100 short tasks on one worker, two runs each, side by side at a load of 35:

| Tasks use | A process each | One process | Wrong results with one process, of 8 tasks that use its state |
| --- | --- | --- | --- |
| polars | 3.7, 3.9 s | 0.48, 0.51 s | 4, after `Config.set_float_precision` in every other task |
| DuckDB | 14.3, 13.0 s | 5.7, 5.8 s | 7 with `create table if not exists`; 4 with `set integer_division` |
| pendulum | 2.7, 2.5 s | 0.04, 0.04 s | Not tried |
| boost-histogram | 2.0, 2.0 s | 0.05, 0.06 s | Not tried |

With a process each, all 24 results were right. The guess that cached files end these processes was wrong: none of the tasks reads a file. So
inheriting or rechecking file observations cannot make reuse sound. A task would have to depend on the arguments of all earlier tasks of its process.

The price is 20 to 35 ms of slot time per task, and about 80 ms with DuckDB. A profile of the polars processes shows no single cause: a quarter
is the library's cold call, and the rest is spread over starting the tracer, resolving the path policy, adopting the view and loading the function.

**Sharing compilations.** `cache=True` ignores the globals that numba freezes, so it would be stale after an edit. Our key covers the
user's globals, and a process takes part only while the watch sees no change to a library. numba numbers its symbols per process, so
two processes could give different functions one symbol. Each process now starts that count at a random number.

## Names that decided

| Rule | Replaced by |
| --- | --- |
| A task that names `set*`, `register*` and so on ends its process | Calls of the listed setters, which cells and tasks count through one hook. `putenv`, `nice` and `signal` joined the list. |
| An attribute with "cache" in its name is no state | About 130 listed names. The rule had hidden fsspec's registry of cache types, and the knots from which `splrep(task=1)` continues. |
| A descriptor with "cache", "lazy" or "memo" in its class name is a cached property | Any descriptor that is not a method and that an instance attribute shadows |

A new cache in an audited library now costs a rerun until it is listed.

## What audited packages hid

A process with the climate stack, statsmodels and scikit-learn ran about 30 typical calls. One run each:

| The watch covers | Objects | Changes reported |
| --- | --- | --- |
| Classes, module-level instances and containers | 15,981 | 5 |
| Also arrays | 16,138 | The same 5 |
| Also nested instances, without arrays | 17,438 | The same 5 |

Both are now watched. Closures are not: 10,501 of 76,510 functions have one, and finding them takes 63 ms in every kernel.
