# Which packages a result depends on

## Problem

A task's fingerprint held the closure of its libraries' declared requirements. A new certifi executed all 24 expensive tasks of a
notebook that reads local netCDF files, and `plan` said the same of tzdata, packaging, click and PyYAML. A colleague with a smaller
environment could not use the shared workers, which had numbagg, numba and llvmlite.

## What the evidence shows

I expected "a package counts if its code ran" to be enough. A profile of `import xarray`, a netCDF write, a read and a Dask
reduction showed that it is not:

| Package | Its code runs in |
| --- | --- |
| certifi | `import netCDF4`, which calls `certifi.where()` |
| packaging | Every xarray read, which compares two `Version` objects |
| PyYAML | `import dask`, for `dask.config` |
| click | `import distributed`, for a decorator |
| charset-normalizer | `numpy.f2py`, which is imported along with scipy |
| tzdata | Nothing, but dateutil 4 declares it |

## Options

| Option | Outcome |
| --- | --- |
| Count a package whose code ran | Keeps five of those six. |
| Count only the functions that ran, by their bytecode | Not built. It needs a profiler in every task, and `Version.__init__` is what a new packaging changes. |
| Identify a call into such a package by its result | Not built. Checking it would need the import that restoring avoids. |
| Observed imports and reads, minus audited pairs of importer and package | Chosen. |

The graph of observed imports existed for undeclared dependencies, so declared ones now use it too. A declared requirement still
counts where no import can be seen: Cython bypasses `__import__` for a loaded module, the dynamic linker loads other wheels'
libraries, a script may import before recell does, and a requirement may have no module. An audit hook on `open` adds the data
files of other packages. The pairs are in `libraries/incidental_imports.py`, each with its reason, and a test profiles the
installed libraries against four of them. The package still counts for user code and for any unaudited importer.

Which libraries work can *reach* still follows declared requirements. That decides replays and the reuse of task processes, where
too much costs little.

## Time zones

`zoneinfo`, dateutil, pytz and pandas each cache zones, so only the first use opens a file. Once a process has opened one other
than UTC, tzdata counts for its later work that reaches one of those libraries, `datetime`, pyarrow or an unaudited library. That is
too wide for an xarray task that follows a conversion in the same process. Ending the process instead would cost a fork for each
task of a map that converts. pip's tzdata counts even if the system's database supplied the zone. That database is still not
observed: machines differ in its format, so equal rules would refuse workers. conda's tzdata is no longer part of pandas' version.

## Versions left the fingerprint

Keeping the directly named distributions in it would have kept the fingerprints of numpy-only tasks, but this release reuses no
earlier result anyway. As observations, versions can be [accepted](accepted-environments.md) without any alias. Calls of two
environments now merge in a queue. That is safe, because failed and volatile outcomes go only to the call that ran, and a client
checks a saved one. It also closed a hole that I found by reading: a task that was resubmitted with required versions did not
observe those versions.

## A worker with more packages

numbagg is no false dependency: xarray calls it for `max` if it is installed. So the worker must not use it.

| Option | Outcome |
| --- | --- |
| Hide a package after the client has rejected a result for it | Not built. All calls in flight would execute twice. |
| Hide everything that the client lacks, from the start | Chosen. The group carries the client's names, and each distinct difference takes a fork server. |

With equal environments, or a larger client, nothing changes. My first version missed that the worker's main process resolves a
task's own `find_spec` calls, against the whole environment. The task process now resolves them. A subprocess hides nothing, so
its imports stay with the worker, and the client rejects that result as before.

## Cost

Before and after, alternating, on a shared machine with a load of 15 to 25:

| Measure | Before | After |
| --- | --- | --- |
| Client CPU for a map of 100,000 no-op tasks, four runs | 0.88, 0.51, 0.56, 0.55 s | 0.83, 0.48, 0.55, 0.54 s |
| Wall time of that map | 1.89, 0.84, 0.85, 0.80 s | 2.99, 0.76, 0.81, 0.79 s |
| Client CPU for 2,000 `submit` calls | 1.67, 1.37, 1.42, 1.41 s | 1.82, 1.45, 1.45, 1.37 s |
| `task_patterns`, `submit_loop`, three medians | 2.57, 2.60, 3.00 s | 2.98, 2.99, 2.81 s |
| `task_patterns`, `read_text`: 4,000 tasks that open a file | 1.84, 1.99, 1.96 s | 1.83, 2.00, 2.01 s |
| `edit_overhead --files 200`, three medians of four edits | 3.23, 3.48, 3.93 s | 3.46, 3.85, 3.78 s |
| CPU in the walks of the import graph, in one edit | 33 to 42 ms | 53 to 55 ms |

The edits drifted with the load by more than they differ, so I timed the added code by itself: the second walk costs about 15 ms
in an edit. Computing it only when a cell is saved would remove most of that. The `open` hook cost 1.9 µs a call, before it got
its early exit.

## Independent test

Real installations with uv, on a notebook of 39 cells: 13 operations, each in two cells and, but for the one with Dask, in a task. `PYTHONTZPATH` was empty.

| Change | Tasks that executed again |
| --- | --- |
| Older certifi, click, packaging and typing-extensions | None, and no cell |
| tzdata 2023.3, which changes the offset of Asia/Almaty | The conversion. Later pandas and xarray cells executed too, with their saved tasks. |
| Older PyYAML, netCDF4, scipy or numcodecs | Only their users |
| Older cftime; flox installed | All with xarray |
| bottleneck or numexpr installed | All with pandas or xarray |
| Those removed again | None: the first results were restored. |
| Older numpy | All but PyYAML's |

The second cell of each pair executed with the first. A client with another tzdata was refused by the shared worker, with both versions in the error.
`accept-environment` accepted numpy, also for nested tasks, and refused tzdata for the task that differed. `--missing-inputs=assume` kept netCDF and Zarr results.
A search of the sources of Dask, distributed and donfig found PyYAML only in configuration, command-line programs, cluster dumps and tests.

## The bytecode directory

Under conda, the lock file of a notebook that imported one small library also listed matplotlib, threadpoolctl and typing-extensions. Python had written the bytecode
of a one-file module to a temporary file in `site-packages/__pycache__`, which the `open` hook took for the data of a package `__pycache__`. Each distribution
that has a one-file module and no `top_level.txt` provided that package, because pip and conda list bytecode in `RECORD`. uv does not, so the other environments passed.
`get_packages` now leaves the name out. My first two tests passed without the change: a reference run had compiled the module, and then no library imported it.
