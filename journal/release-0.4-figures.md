# The runs behind the figures of release 0.4

[docs/performance.md](../docs/performance.md) has the commands and the machine. The store's runs are in [catch-up.md](catch-up.md#release-040), [incremental-gc.md](incremental-gc.md#release-040),
[sorted-runs.md](sorted-runs.md#release-040) and [store-processes.md](store-processes.md#release-040), and those of xarray in [geoscience-suite.md](geoscience-suite.md#release-040).

## Against 0.2.0

d3dee00d and 7910b26c alternated, each with its own benchmarks and libraries. The host was busy: the virtual CPUs waited for it for 720, 25 and 26 s in the runs of 0.2.0,
and for 175, 14 and 185 s in ours. The second pair is therefore the best comparison. Seconds, in the order of the runs:

| # | Work | 0.2.0 | 7910b26c | Ratio of medians |
| --- | --- | --- | --- | --- |
| T1 | 40,000 no-op tasks | 2.60, 0.81, 1.00 | 1.80, 1.03, 1.39 | **1.39** |
| | The cluster's CPU time for them | 12.5, 8.0, 9.9 | 13.4, 10.7, 13.4 | **1.35** |
| T2 | Overhead of 8,000 tasks of 10 ms | 6.4, 0.82, 0.89 | 2.51, 0.83, 1.34 | **1.51** |
| T3 | T1 again | 0.61, 0.31, 0.37 | 0.44, 0.31, 0.46 | **1.19** |
| | T2 again | 0.43, 0.32, 0.37 | 0.40, 0.36, 0.43 | 1.08 |
| T4 | Unchanged notebook, 1 GB of state | 0.61, 0.35, 0.47 | 0.30, 0.28, 0.28 | 0.60 |
| T5 | Time added by checkpointing 1 GB | 1.40, 0.69, 0.88 | 2.40, 1.86, 2.18 | **2.48** |
| T6 | Overhead of the heatwave edit, 8,000 files | 4.16, 2.92, 3.67 | 1.80, 1.51, 2.43 | 0.49 |
| | Its first run | 16.8, 8.0, 10.1 | 9.9, 8.1, 12.0 | 0.98 |
| T7 | Export of 1 GB | 2.04, 1.21, 1.49 | 1.28, 1.15, 1.96 | 0.86 |
| | Its import | 2.86, 1.87, 2.29 | 2.03, 1.72, 2.79 | 0.89 |
| T8 | First run of 12 ordinary cells | 8.0, 6.6, 8.5 | 7.8, 5.9, 8.1 | 0.97 |
| T9 | xarray anomaly in a script: first run | 3.94, 2.97, 3.16 | 7.5, 5.9, 8.8 | **2.37** |
| | Its threshold edit | 2.49, 2.60, 2.75 | 3.69, 3.39, 4.26 | **1.42** |
| T10 | Proving 40,000 files unchanged | 0.14, 0.12, 0.15 | 0.12, 0.15, 0.14 | 1.06 |
| T27 | CPU time per GB of results saved | 7.9, 7.2, 9.0 | 7.5, 9.8, 9.6 | **1.21** |
| | Per GB read from a worker's cache | 0.78, 0.62, 0.90 | 1.18, 1.61, 1.49 | **1.91** |
| | Per GB read by new workers | 3.69, 2.97, 3.87 | 3.49, 4.86, 4.19 | **1.14** |
| T31 | 20,000 tasks that each write a 10 KB file | 6.3, 4.55, 6.8 | 5.5, 7.7, 7.2 | **1.14** |
| T33 | A cell reads one of a million dataclass instances | 4.32, 3.28, 2.74 | 3.11, 2.66, 2.87 | 0.88 |
| | The same after a restore | 6.8, 5.1, 7.1 | 5.7, 5.6, 4.63 | 0.82 |
| | 3,000 cells in `recell run` | 110, 46, 62 | 94, 76, 109 | **1.52** |
| | In the Jupyter kernel | 155, 82, 111 | 150, 134, 187 | **1.35** |

These losses appear in the quiet pair, and in a further run at 08d811fe against the [published figures](release-0.2-figures.md). Release 0.3.0 ran once, just after the second run of 0.2.0.
[costs-since-0.2.md](costs-since-0.2.md) has the measurements of their causes.

| Loss | In the quiet pair | 0.3.0 | What is known |
| --- | --- | --- | --- |
| T1 | 1.26×, and 1.35× the CPU time | 0.95 s | Task processes have 1.9 s of the added 2.8 CPU seconds, and store nodes 0.4 s. The cause was not found. |
| T5 | 2.7× | 1.65 s | Most of it is older than this release. About 40% is the removal of background saves, which gave a wrong answer. |
| T9 | 2.0× in the first run, 1.3× in the edit | 2.70 s; 2.13 s | It is new, and all in `compute`: 4.3 s against 1.4 s, and 1.3 s against 0.9 s. |
| T27, reading from the cache | 2.6× | Not run | The worker process uses three quarters of it. It hashes mapped inputs a second time, so that no result comes from a damaged file. |
| T33, 3,000 cells | 1.6× in both modes | Not run | Alone with two other benchmarks, they took 65 and 137 s, beside ipykernel's 24 s. Two new loops cover all earlier cells, and the stores serve twice the requests. |

The losses of T2, T3, T31 and the other rows of T27 lie within the host's noise, although T27 and T31 lost 37 to 69% in the quiet pair.

**T9's loss bought nothing on this workload.** With 5 years of input and 3 workers, in two alternating runs on a shared machine, the first run left 706 MB in the stores, counting both copies, where 0.3.0 left 9 MB.
The stores' CPU time rose from 3.1 to 7.8 s, the worker processes' from 2.1 to 5.7 s, and `compute` from 2.0–2.2 s to 4.1–4.6 s. The edit's `compute` then took 1.3–1.4 s against 1.1 s.
An intermediate is thus saved although repeating it is no slower than loading it. [Two rules](costs-since-0.2.md#t9-the-saved-anomaly) each save it.

`lazy_variables` ended with an `IndexError` at first, because it waited for the edit to open an input, and the edit now reads only saved blocks. Its first run spent 92 s in
`open_mfdataset` and 65 s in the computing cell.

## The edit, against 0.3.0

5e4fb11e and 9d20a15a alternated. The virtual CPUs waited 5, 22 and 0.4 s for the host in our runs. Each figure is a run's median, in seconds.

| Work | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| T34, below 1,000; 1,000,000 tasks | 0.368; 0.412 | 0.469; 0.459 | 0.380; 0.363 |
| T35, 0.3.0 | 3.93 | 2.99 | 3.05 |
| T35; its slowest edit | 1.74; 1.89 | 1.90; 2.19 | 1.46; 1.74 |
| With a server that has no libraries; with none | 2.54; 2.77 | 2.68; 3.03 | 2.12; 2.32 |
| The plain script; its imports | 2.06; 1.40 | 2.38; 1.61 | 1.97; 1.26 |
| First run: 0.3.0; now | 15.9; 15.9 | 13.9; 15.2 | 12.9; 13.3 |
| T36: 0.3.0; now; with no server | 1.38; 0.266; 0.429 | 0.900; 0.327; 0.493 | 0.953; 0.246; 0.354 |
| Round trips: small; new kernel; live kernel; heatwave | 10.5; 11.7; 5.1; 17.9 | 10.8; 12.0; 7.0; 16.9 | 10.9; 12.0; 5.0; 17.8 |
| No-op rate, as a ratio to 0.3.0's | 1.05 | 1.02 | 0.99 |

The script's cells take 0.7 s without their imports, so half its time leaves recell about 0.3 s, and it uses 0.8 to 1.1 s. [edit-rooflines.md](edit-rooflines.md) has the phases.
The no-op map is as fast as in 0.3.0, so T1's loss is probably older than this release, although an [earlier series](profiles.md) had lost 6%.
