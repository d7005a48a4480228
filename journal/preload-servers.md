# Forking the cell process from a preload server

## The problem

An edit of the heatwave example (4,000 files) took 4.3 s against 3.3 s for its last cells as a plain script. In its timeline, library imports were 1.69 s,
start-up 0.29 s and the shell 0.20 s. None of that depends on the edit. All figures here are from a shared 32-core machine at loads of 30 to 190.

**The roofline.** The plain script took 3.71 s, of which 2.36 s were imports. The remaining 1.35 s, or 36%, is the cells' own code, mostly drawing a figure.
The target of half the script therefore leaves 0.5 s on that machine for everything else: an interpreter for the controller, the fork, a connection,
the check of inputs, the tasks, capturing and saving. Preloading is necessary for it, and is not sufficient.

## What a fork must inherit

| Option | Result |
| --- | --- |
| One daemon for the account, which applies the command's attributes in each fork | Rejected by reasoning. A process cannot join another session, so `/dev/tty`, `getpass`, Ctrl-Z and signals to the group would need emulation, also for a cell's subprocesses. Groups, a control group or a raised hard limit cannot be applied without privileges. |
| **One server for each session and set of attributes, named by their digest** | Chosen. The fork calls `setpgid`, so job control is the kernel's. A batch job cannot find a login's server. |

The price is that each terminal has a first run, and a command that leads its session never gets a server. Variables must be equal, apart from a few of recell's own, because native code reads them
unobserved. A sweep over a variable would start a server for each value, so each new server announces itself, and one exits after six announcements without a use.
The address is an abstract socket, which needs no cleanup, and binding it is the lock against two starts. Both ends check the peer's account.

The controller sends its request before it imports anything, and reads the answer afterwards. That hides the server's check of 1,833 paths (22 ms) and two forks (13 ms each with 3,000 modules).
A run inside a cell or task gets no server, because the outer tracer would miss a process that is no descendant.

## Which libraries

| Option | Result |
| --- | --- |
| Import common libraries, and hide them from `sys.modules` until a cell imports them | Rejected by reasoning. Their patches, warning filters and registrations stay visible, an executed import would record no inputs, and a native module cannot be imported again when that matters. |
| The leading import statements of the source | Rejected by reasoning. The records are more exact, and the rerun cases, whose cells start with a counter, would never have used it. It remains for a cell that also changes settings. |
| **The deferred imports of the first restored cells** | Chosen. The engine already performs those at any time before their first use, so the server is one more such time. |

The server creates the shell and all hooks first. pandas asks for the shell at import, and a library that binds a function at import must get the patched one.
Whether those cells are restored is known only after the fork. If not, the run restarts before any cell has executed, through the mechanism for going back.
Other audited packages, such as seaborn, are imported in the run: nobody has examined what they keep from the process, and sympy, from memory, draws the base of its dummy indexes.

## Measurements

`python -m benchmarks.edit_overhead --files 4000 --edits 3 --stores 2 --workers 2`, with all processes on three shared cores, alternately, and every answer checked. Median (range) in seconds.

| Mode | Edit | Share of the plain script's 3.71 (3.70-3.90) | Unchanged |
| --- | --- | --- | --- |
| No server | 4.35 (3.95-4.88) | 1.17 | 0.63 (0.61-0.69) |
| Engine and IPython | 4.20 (3.94-4.68) | 1.13 | Not measured |
| Libraries too | 2.72 (2.70-3.17) | 0.73 | 0.50 (0.50-0.58) |

The gain of the engine alone is within the noise. Half of the script is missed, and so is 0.25 s for an unchanged run. The forked edit's timeline, 2.93 s in all:

| Stage | s |
| --- | --- |
| The cells' code | 0.93 |
| Waiting for 100 tasks on those cores | 0.39 |
| Waiting for the controller's request; the controller's interpreter and both exits | 0.13; 0.21 |
| Capturing; saving and the commit | 0.33; 0.24 |
| Lookups with the check of inputs; connecting | 0.33; 0.09 |
| Loading variables | 0.18 |
| Library imports; the shell | 0.03; 0.02 |

| Smaller change | Its own measurement |
| --- | --- |
| The server takes the first snapshot of library state | Main thread's CPU time of three edits: 1.61-1.64 s before, 1.50-1.73 s after. Not above the noise. A profile had 0.2 of 5.3 s there. Removed again, because it caused reruns (below). |
| xarray's `is_dask_collection` does not import Dask for an object without `__dask_graph__` | 1.57-1.69 s after, also within the noise. Dask is no longer imported, and the imports in a forked edit fell from 0.27 to 0.03 s, in different runs. It helps without a server too. |
| The server imports the task client | 14 ms of CPU time |

Not built: forking the controller too, which would save its imports of click and msgspec and add a second layer of signal forwarding; a standby supervisor; connecting before the arguments are parsed.

## What went wrong

- **Unseeded Dask samples were equal in all runs.** I seeded numpy's global generator again, and missed the one that `dask.array` has. An independent test found it. The server now records the entropy that imports draw,
  and each fork seeds every such generator again. With all the packages imported there are four. Any other draw, or a sample at import, prevents preloading, except in a table of modules that only draw names.
  That rule found `distributed`'s `Future._uid`, so it is not preloaded. A sample from a numpy generator that its import then discards cannot be told from `RandomState(seed)`, which draws entropy too. Native code's own draws are not seen.
- The first two versions never forked, and every test passed, because a refusal falls back to a new interpreter. The stopwatch kept `/proc/self/schedstat` open, and glibc's `posix_spawn` leaves
  signals 32 and 33 ignored. The tests now assert where each process came from.
- `FileIO.__init__` does not reset the cached `seekable`, so a fork with a pipe failed. It gets a new `FileIO` below the old text stream.
- The signature of a container's root file system has a random token of the process, which forks would have shared. A test compares the engine's module constants between two interpreters.
- pandas imports numexpr where it is installed, and its native threads prevented preloading. The server now stops that pool, and each fork starts it again.
- The promise check finds the client to pause among the controller's children, and would have paused only the controller again.

An independent test compared edit sequences in forks and in new interpreters, and drove runs from an interactive shell. It found these:

- **A fork watched more libraries.** The server took a snapshot of all 434 audited packages, on the guess that the first use of a library does. The tested notebook's new interpreter watches 7 to 9. On Python 3.14,
  `ast.unparse`, which the engine calls, assigns a lazy global. Only a fork saw that, so an edited threshold executed an unrelated cell below. The server now takes no snapshot,
  and 3.14's lazy globals are known caches.
- **`main_thread().native_id` was the server's.** `threading` does not renew it after a fork, in 3.11 or 3.14. The handler of a periodic timer then never ended a blocking call, in any forked process.
- **A stopped run outlived a killed shell.** The monitor was a parent in the same session, so the process group was not orphaned and got no SIGHUP. The monitor now starts its own session.
- Not changed: numcodecs records the importing process's id, so Blosc probably uses one thread in a fork. This was not measured.

## Lazy datasets

A notebook that only imports xarray gets `dask.array` from `open_mfdataset`. No record lists that import, so a forked edit made it while it loaded a variable.
A server now also imports it if a restored cell has such a variable, and nothing up to that cell could have affected the import. An edit above that cell
costs one run without libraries, but it also executes the tasks. A run that executes nothing replaces no server.

An edit of the threshold in a notebook of 40 files with `Client()` and a plot, on a shared machine at loads of 35 to 65. Medians of two and three runs, not alternating:

| Server | Whole command, s | Loading variables, s |
| --- | --- | --- |
| The first cell's imports | 2.09 | 0.91 |
| With Dask, and recell's modules for it | 1.44 | 0.26 |

`Client()` sets an option of Dask, which at first ended the list. One of recell's modules imports fsspec, which reads its variables at import. A server therefore imports such a module only
if its libraries are loaded, and does not fork if that imports anything else. `distributed` is not imported in that edit at all, so preloading it would gain nothing.

## Python on a shared file system

| Change | Its own measurement |
| --- | --- |
| The server checks its files on threads once the calls prove slow | 860 files on a FUSE mount with 1 ms of latency: 1.53-1.61 s before, 0.59-0.64 s after, alternately. The mount's own Python is probably the limit. |
| The [prefetch](shared-installations.md) skips loaded modules | A fork read the bytecode and native libraries of its server again. Not timed. |

A notebook whose directory is on such a mount gets its server. The check of the server's files still precedes the run, and could overlap only the connection: outdated code must show no output.

## What is left

An unchanged run of 800 files took 397 ms at a load of 36. Medians of seven runs, in ms from its start:

| Event | ms |
| --- | --- |
| The launcher asks for a fork | 21 |
| The fork is ready | 70 |
| The controller has imported click and msgspec, and sends the request | 119 |
| Connected | 187 |
| Cells looked up and inputs checked | 354 |
| Committed | 366 |
| The fork has freed its memory, and the command exits | 397 |

Start-up is 150 ms of that, and 70 ms would remain with a forked controller. So it cannot halve the run by itself.

| Option | Result |
| --- | --- |
| Copying the fork's heap ahead, with `MADV_POPULATE_WRITE` on a thread | The main thread's page faults fell from 18,600 to 10,600, and its system time by about 40 ms. Five alternating edits: 2.07 s against 2.07 s. It costs 70 MB. Dropped. |
| Drawing a figure in the server | In plain Python, three equal figures took 0.42, 0.37 and 0.32 s of CPU time. The gain is at most 0.1 s, and a cell would find the backend loaded and would not open its fonts. Not built. |
| Preloading cryptography, 60 ms | Only a user who can read a privileged key imports it. |
| Loading native libraries on another thread in a first edit | `dlopen` is 0.06 of the imports' 1.01 s. The rest needs the GIL. Not built. |
| A server for a command that leads its session | Not built. Over ssh its parent and control group are new each time, and `--detach` is for long runs. |

**A first edit cannot reach 1.25 times the warm target in one interpreter.** The plain script took 3.31 s (3.12-3.48), so that is 2.07 s. The same script without garbage collection and finalization, and with
IPython, took 2.44 s (2.30-2.54). In a first edit of 3.58 s, the libraries took 1.25 s, recell and the shell 0.46 s, and the cells 0.72 s, all under one GIL.

[client-cpu.md](client-cpu.md) has what starting a server costs a busy machine, and [edit-rooflines.md](edit-rooflines.md) a later timeline.

## Jupyter

See [forked-kernels.md](forked-kernels.md).
