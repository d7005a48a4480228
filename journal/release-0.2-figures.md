# The figures of release 0.2

This is the record of T1 to T10 and T21 to T33 as releases 0.2.0 and 0.3.0 published it. [docs/performance.md](../docs/performance.md) has the current figures.
Its plots, and their samples in `benchmarks/plots`, are in release 0.3.0 (5e4fb11e).

## Figures

T21 to T25 and T29 are the main job: a climate analysis on many machines, with its files on a shared file system.

| # | Work | recell | Compared with | Target |
| --- | --- | --- | --- | --- |
| T21 | Heatwave example, 40,000 files: cell 9 edit | 6.0 s (4.9–9.4) | 0.1.0: 136 s (136–194) | 10 s: met |
| | The same on 400 workers | 4.3 s (4.2–4.4) | Bare check: 5.2 s | Within 1 s: met |
| T22 | Its first run; the cell that reads the files | 63 s; 49 s (40–62) | Bare loop: 38 s (35–49) | 1.3×: met in two runs of three |
| T23 | xarray archive, 2,400 files: threshold edit | 3.9 s (3.3–4.2) | Dask: 7.7 s (6.5–9.8). 0.1.0: 55 s | Half: **missed** narrowly |
| | The same with 9,600 files | 4.8 s (4.6–5.9) | Dask: 18 s (15–24) | A third: met |
| | Run All in a new Jupyter kernel, 2,400 files | 4.8 s (4.7–4.8) | | |
| T24 | Its first run | 31 s (25–39) | Dask: 67 s (66–71). 0.1.0: 188 s | Half: **missed** on files that nobody has read (39 s) |
| T25 | The archive with tasks: edit; first run | 3.2 s (2.7–3.4); 17 s | Dask: 7.7 s; 67 s | Half for the edit: met |
| | That edit on new workers | 5.5 s (5.5–6.4) | 50% of plain TCP's rate (42–59%) | 80%: **missed** |
| T29 | A group's day, 400 workers: 974 edits | Median 5.9 s, p99 17 s | | 3 s, p99 10 s: **missed** |
| | 1,000 workers: 910 edits | Median 7.1 s, p99 16 s | | **Missed** |
| | A store node and 100 of them lost: 219 edits | Median 10 s, maximum 23 s | | p99 15 s: **missed** |
| T26 | Lazy variable of 10,000 files: edit until its first task | 3.6 s (3.4–3.6) | 0.1.0: over 81 s | 5 s: met |
| | A cell that adds an elementwise step; a reduction | 0.12–0.17 s; 0.62–0.67 s | ipykernel: 0.04–0.08 s; 0.41–0.44 s | 2× plus 50 ms: met narrowly |
| T27 | CPU time per GB of results saved | 8.1 s (7.7–8.5) | The same passes without Python: 4.4 s | 4 s: **missed** |
| | Per GB read: from a worker's cache; by new workers | 0.77 s; 3.4 s (3.2–3.6) | The latter without Python: 2.1 s | 1.5 s: met; **missed** |
| T28 | Unchanged rerun after 1,000 versions of an input | 2.6–3.0 ms | 0.8–1.3× the first version's | 1.5×: met |
| T30 | 16 tasks that use xESMF and xclim | 0.38 s | Dask: 0.42 s | 1.5×: met |
| T31 | 20,000 tasks that each write a 10 KB file | 4.7 s (4.5–5.0) | joblib: 1.13 s | 2×: **missed** |
| T32 | 1,000 tasks read slices of one 10 GB file | 10.1 GB read | 0.1.0: 120 GB | The file once: met |
| | 1,000 tasks share a dictionary of 100,000 entries | 1.2 ms (0.9–1.3) a task | Loading it each time: 44–48 ms | 2 ms: met |
| T33 | A cell reads one of a million dataclass instances; after a restore | 2.0–3.4 s; 3.8–6.6 s | 0.9–1.5× C pickle; 1.7–2.9× | 2×: met; **missed** |
| | 3,000 cells: `recell run`; the Jupyter kernel | 36 s (34–40); 62 s (54–66) | ipykernel: 21 s (19–23) | 2×: met; **missed** |

At 6 TB, the **extrapolated** waits are 2 minutes for recell and 22 for Dask. That assumes the same 72 slots, and worker caches that
hold 2 TB at the speed measured for 21 GB, which fits in memory.

## Methods

Install `.[benchmarks]`. Each command follows `python -m benchmarks.`, and `--help` lists its options.

### The main job

T21 to T25 ran on 43 virtual machines, with a tunnelled network, a round trip of 2 ms or more and processors that differ by up to 2×.
Nine served MooseFS, 8 were store nodes, and 24 were workers with 4 cores and 3 slots each. Python and its packages were on local disks, and
the client's machine began each run with an empty inode cache. Workers were long-lived. Each of three rounds had new data, and timed one
first run and three edits of each system, in rotating order. Times are of the whole command, and every answer was checked.

T23 to T25 ran at commit dc9ca96. T21, T22 and the figures of 0.1.0 are from other machines of the same sizes, at 0a6433c.
[The journal](main-job-on-a-shared-file-system.md) has every sample, and inputs in zlib files, a deep tree and Zarr.

| Workload | Description |
| --- | --- |
| Heatwave | The [tutorial](../docs/tutorial.md)'s notebook. The bare loop reads the same files on the same slots without recell. A bare figure is that of the slowest machine. |
| Archive | 60 members × 40 years of netCDF, 16 GB. A median filter gives 5.3 GB of intermediates. The edit counts the values above a threshold and plots the map. |
| Dask | dask.distributed on the same workers. It saves the intermediates to Zarr by hand and checks no input. |

| # | Command |
| --- | --- |
| T21, T22 | `shared_heatwaves`, with the steps `generate`, `expect`, `first-run` and `edit`; `bare-check` and `bare-read` give the limits |
| T23 to T25 | `archive DIRECTORY --cluster FILE --scheduler URL --drop-caches` |
| T25 on new workers | `new_workers` on each machine |
| T29 | `archive.group_day edit` on each login machine, then `archive.group_day summarize` |

Over half of an archive edit is the client's fixed cost: starting, importing libraries, checking inputs and plotting.

T29 ran once, at dc9ca96 on 94 machines, with 40,000 files of 1.5 MB, 16 store nodes and 8 login machines. Its workers have one slot
each. **Both the 400 and the 1,000 shared 62 machines with 400 cores**, of which a background map occupied 30%. The 60 users started 2.6 to
2.8 edits a second, and every answer was right. Each p99 has slightly fewer than the 1,000 edits that it needs.

| T29 | Result |
| --- | --- |
| One core of a login machine | 3.3 CPU-seconds an edit, or 1,100 edits an hour |
| One store node | 2.7 CPU-seconds an edit over all store nodes, or 1,300 edits an hour |
| During `gc` and an export | Median 8.4 s, maximum 29 s |
| One store node limited to 200 disk operations a second, and delayed by 50 ms, for 65 s | Median 56 s, maximum 82 s |

That run predates the [eviction of slow store nodes](../docs/replication.md#slow-nodes), which T43 measures.
[The journal](group-day.md) has the roofline and the bottlenecks.

### One machine

T26 to T33 ran on one 32-core AMD EPYC virtual machine with 125 GiB and ext4. *Loaded* means that other work shared it.

| # | Command or method | Conditions | Profile |
| --- | --- | --- | --- |
| T26 | `lazy_variables --workers 8` | Loaded; cells are medians of seven | [Layer summaries](layer-summaries.md) |
| T27 | `data_path save save compute edit new` | 50 MB results, 6 workers; medians of three | [Data path](data-path.md) |
| T28 | `input_history --tasks 5` | Idle | [Input history](input-history.md) |
| T30 | A map on 4 warm workers | Loaded; one run | [Library observers](task-library-observers.md) |
| T31 | `written_files --repeats 1 --no-reruns` | Idle, 6 slots | [Publishing outputs](publishing-outputs.md) |
| T32 | Bytes that workers read; CPU time of task processes | Loaded | [Hashing](whole-file-hashing.md), [pickles](checking-pickles.md) |
| T33 | `large_notebooks` | Idle | [Pickles](checking-pickles.md), [long notebooks](long-notebooks.md) |

## One machine with a local disk

T1 to T10 ran at commit ba8d53a on the idle 32-core machine, with 3 store nodes and 12 workers, alternately with 0.1.0.
`one_machine.single_pass` runs them all once, and the last column gives each row's own command.
A no-op task takes 9% more CPU time than at 0.1.0. An unchanged run takes 20 to 40 ms longer, and T3 with 1% of its tasks changed 50 ms longer.
[The comparison](release-0.2-against-0.1.md) has every range, the run counts and the causes.
A figure marked ‡ is from the earlier commit 6edba0e, and one marked † from shortly before 0.1.0.

| # | Work | recell | 0.1.0 | Compared with | Target | Command |
| --- | --- | --- | --- | --- | --- | --- |
| T1 | 40,000 no-op tasks | 0.82 s (0.80–0.91) | 0.75 s | joblib.Memory: 3.63 s† | A third: met | `one_machine --suites fanout` |
| T2 | Overhead of 40,000 tasks of 10 ms | 1.79 s (1.75–1.98)‡ | 1.92 s | joblib: 3.36 s† | A third: **missed** | As T1 |
| | The same with 8,000 tasks | 0.66 s (0.61–0.79) | 0.67 s | | | |
| T3 | T1 again; T2 again | 0.24 s (0.24–0.27); 1.10 s (1.09–1.23)‡ | 0.24 s; 1.27 s | joblib: 1.25 s†; 2.43 s† | A third: met; **missed** | As T1 |
| T4 | Unchanged notebook, 1 GB of state | 0.32 s (0.27–0.35) | 0.28 s | nbclient on trivial cells: 1.34 s† | Half: met | `one_machine --suites state` |
| T5 | Time added by checkpointing 1 GB | 0.87 s (0.64–0.89) | 0.98 s | dill: 1.48 s† | Half: **missed** | As T4 |
| T6 | Overhead of the heatwave edit, 40,000 files | 2.57 s (2.37–2.63)‡ | 3.14 s | | | `edit_overhead --edits 3` |
| | The same without imports | Not measured | 2.53 s† | nbclient: 1.32 s† | Equal: **missed** at 0.1.0 | |
| | With imports and 8,000 files | 2.50 s (2.36–2.74) | 2.86 s | | | |
| T7 | Export; import of 1 GB | 1.15 s (1.08–1.29); 1.82 s (1.75–1.99) | 1.33 s; 1.82 s | restic: 2.92 s†; 3.11 s† | Half per copy: met | `bundles local --size-gb 1` |
| | The same with 4 GB | Not measured | 3.06 s†; 5.56 s† | restic: 8.27 s†; 9.41 s† | Met at 0.1.0, but not by a 10 GB import | `bundles local` |
| T8 | First run of 12 ordinary cells | 5.50 s (5.23–6.26) | 5.90 s | ipykernel: 4.52 s | **Missed** in 5 cells | `kernel_overhead` |
| T9 | xarray anomaly: first run; edit | 2.91 s (2.86–3.45); 2.41 s (2.30–2.45) | 2.82 s; 2.50 s | Dask: 14.2 s‡; 15.8 s‡ | Half: met; a tenth: **missed** | `xarray_anomaly` |
| | The same with a median filter | Not measured | 21 s†; 3.2 s† | Dask: 28 s†; 26 s† | Both **missed** at 0.1.0 | |
| T10 | Proving 40,000 files unchanged | 0.113 s (0.111–0.129) | 0.113 s | `os.stat` loop: 0.109 s | 2×: met | `input_validation` |
