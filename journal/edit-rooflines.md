# Why T35, T36 and T37 are missed

The heatwave edit over 20,000 local files, with 2 store nodes and 6 workers on a shared 32-core machine. The idle machine's totals are in docs/performance.md.
A roofline here is the sum of the steps that must follow each other, each at its measured time. [Cells may not run during the check of inputs](bugs/cells-executed-on-unchecked-inputs.md),
and [a cell is saved before the next one runs](bugs/lost-race-doubled-an-append.md).

## T35: the edit

One `recell run` in a fork, with timers around its stages, at a load of about 20. It took 2.04 s.

| Stage | ms | In the roofline, ms |
| --- | --- | --- |
| The controller's imports, and connecting | 150 | 50: an interpreter, a handshake and one transaction |
| Restoring 8 cells; checking the files; starting the supervisor | 160 | 60: the check |
| The cells' own code, of which the figure is 510 | 630 | 630 |
| Waiting for 500 tasks, with 40 ms for a proof of key access that only an administrator's account makes | 460 | Their CPU time, which T35 subtracts |
| Loading variables and observing cells, of which the first snapshots of libraries are 60 | 140 | 0 |
| Capturing, of which the figure is 130 | 200 | 20: C pickle |
| Saving seven cells; the commit | 150; 35 | 185: two replicated writes each |
| Between those stages; the exit | 85; 30 | 0 |

| Client | Measured at a load of 50, s | Roofline without the tasks, s | Its further steps |
| --- | --- | --- | --- |
| `recell run` | 2.28 (2.10-2.44) | 0.95 | |
| A new kernel, from its start | 3.16 (2.94-3.37) | 1.15 | 0.2 s in jupyter_client. It was ready after 0.48 s, and its first cell, the trial, took 0.19 s. |
| A live kernel, cells 9 to 15 | 1.83 (1.79-2.03) | 0.85 | No start and no check. The figure's cell took 0.84 s, and cells 9 to 14 took 1.01 s with the tasks. |

The rooflines use the first table's times, so the load inflates the measurements against them. The kernels' answers were not checked in this series.

**The reason.** The target of about 1.1 s leaves 0.15 s above the roofline, and the engine's other work is 0.6 s in five stages, of which the largest has 0.18 s.
A live kernel has no start-up and no first use of anything, and its figure still takes 0.84 s against 0.92 s in a new one. Warming fonts and the backend in the server
could therefore gain 0.1 s at most, [as measured before](preload-servers.md#what-is-left), and a cell would find other modules loaded.

| Change | Own gain for `recell run` | New kernel; live kernel |
| --- | --- | --- |
| [Forking with libraries](preload-servers.md) | 4.35 to 2.72 s | [4.22 to 2.55 s](forked-kernels.md); none |
| [Exchanges](exchanges.md) | 28 to 20 ms for each save | The same |
| [Metadata in the server](client-cpu.md) | 1.75 to 1.67 s in 7 alternating runs, within their spread | |
| That, and freezing the server's objects | 2.39 to 2.28 s, and 1.83 to 1.73 s of CPU time, in 6 | 3.16 to 3.16 s; 1.96 to 1.83 s, in 3. No measurable gain. |

Taking the snapshots of libraries while the tasks run would gain 50 ms. It was not built: an object that two packages reference belongs to the one that is watched first, so its identity would depend on timing.

## T36: unchanged

One run of 343 ms after the interpreter's start, at the same load:

| Stage | ms | In the roofline, ms |
| --- | --- | --- |
| The fork is ready at 52, and the controller has imported click and msgspec | 84 | 52 |
| Connecting, and parsing the cells | 67 | 26 |
| Read sets, and the search for cells | 27 | 10 |
| Restoring 15 cells | 118 | 52: the workers' check of files |
| The commit | 22 | 22 |
| The fork frees its memory | 25 | 0 |

| Client | Measured, s | Roofline, s |
| --- | --- | --- |
| `recell run`, at a load of 17 | 0.32 (0.31-0.35) | 0.18, with the interpreter's 0.02 |
| A new kernel, at a load of 50 | 1.09 (1.06-1.20), of which 0.47 until it is ready | 0.38 |
| A live kernel, at that load | 0.72 (0.70-0.79) | 0.08: the check and the commit |

**The reason.** The target needs 70 ms less, and the excess is in five stages of 17 to 66 ms. In a profile of the restoring, no function of recell has more than a tenth by itself.
Metadata in the server took the run from 0.336 to 0.319 s in seven alternating runs, which is within their spread; a second series gave 0.39 and 0.36 s of CPU time, and no gain in the wait.

| Not built | Gain at most | Why not |
| --- | --- | --- |
| A forked controller | 32 ms | It would then wait for the fork, and needs a second layer of signal forwarding. |
| Exiting before the fork has freed its memory | 25 ms | Its locks on files would outlast the command. |

## T37: round trips

The target is 12 for an edit with one map. Counts are from logs of the client's requests.

| Client | Measured | Roofline | The difference |
| --- | --- | --- | --- |
| `recell run`, small edit | 11 | 10 | [See there](exchanges.md) |
| `recell run`, heatwave edit | 19, of which the log shows 17 | 16 | Its seven executed cells are saved in sequence. The target allows for two. |
| A new kernel, small edit | 12.3 | 9, since its reply precedes the commit | It must know its name before it can ask for its head, and it searches for its first cell alone, as the trial of its fork. |
| A live kernel, small edit | 6 | 5 | Met |

A new kernel's log showed three requests in sequence before the engine started: the head of its default name, that head's manifest, and the notebook record that says whether the name is another file's.

| Change | Round trips in the log | `benchmarks.round_trips`; its fastest edit at 200 ms |
| --- | --- | --- |
| None | 15 | 13.1; 3.70 s |
| The head brings its manifest | 14 | 13.0; 3.28 s |
| The notebook record is fetched while the session opens | 13 | 12.3; 3.16 s |

These are three separate series of 2 to 4 edits at loads of 35 to 50. The benchmark counts fewer than the log, because the kernel's start hides a part of the handshake.
