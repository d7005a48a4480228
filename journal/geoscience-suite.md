# The geoscience suite after variable boundaries and transient values

`python -m benchmarks.geoscience WORKLOAD --scale 0.5` at e5bb9d66, three times, on a machine with 32 cores and nothing else. Five groups of workloads ran at
once on six cores each, so they shared the disk and the memory bus. A limit of 200 s for each group cut off `rolling_mean` every time, and three others in some runs.
xclim was not run. Each figure is recell's time divided by that of dask.distributed, whose edit reads an intermediate that was saved by hand.

| Workload | First run | Edit |
| --- | --- | --- |
| `spectrum` | 1.32, 1.65, 1.93 | 0.85, 0.69, 0.69 |
| `rechunk` | 1.54, 1.47, 1.68 | 0.66, 0.94, 0.76 |
| `regrid` | 2.09, 2.50, 2.85 | 0.72, 0.65, 0.74 |
| `zonal_average` | 1.27, 1.64, 1.45 | 1.00, 1.15, 1.15 |
| `map_overlap` | 2.31 | 0.68 |
| `anomaly_mean` | 1.44, 1.76, 1.91 | 1.25, 1.50, 1.29 |
| `cloud_optimize` | 1.35, 1.28 | 0.70, 0.62 |
| `circulation` | 1.30, 1.39, 1.63 | 0.75, 0.56, 0.73 |
| `quadratic_means` | 1.44, 1.25, 1.31 | 0.63, 0.68, 0.70 |
| `vorticity` | 1.52, 1.38 | 0.87, 0.77 |
| `satellite_filter` | 1.28, 1.52, 1.69 | 0.74, 0.69, 0.70 |
| Geometric mean of the medians | 1.62 | 0.79 |

Both targets are missed, and nothing was tuned or profiled. Only `anomaly_mean` reads its inputs in an edit, as Dask does.
Most edits take about 2 s whatever they compute, which points to the client's fixed cost. A first run now also stores its variables twice, with fsync.
`spectrum` stores 1.75 times its input, and `regrid` twice, because the results of unlisted library functions are always saved.

**`regrid` reports different answers, and the peer is the cause.** recell's first answer equals that of Dask's plain run exactly, at two scales. Dask's own run
through its saved Zarr store differs from that plain run, and its edits differ from recell's by up to 7 in a count. Presumably `interp` declares float32 and computes
float64, which the store rounds. The comparison still takes the saved run as the reference for edits, so this workload fails.

## After the first tuning

The peer now saves its intermediate in the type that it is computed in, and `regrid`'s answers are identical. [dask-task-overhead.md](dask-task-overhead.md) has the changes.
One round of `--scale 0.3 --workers 4 --edits 1`, with flox and numbagg, on a shared machine. The load was up to 40 for the earlier figures, and 37 to 150 for the later ones,
so the ratios are only indicative, and the suite's means above were not measured again.

| Workload | First run, before | First run | Edit | CPU s of a first run, without the client: before; now; Dask | Stored / input |
| --- | --- | --- | --- | --- | --- |
| `regrid` | 2.10 | 1.54 | 0.85 | 45.3; 29.9; 10.6 | 2.00 |
| `spectrum` | 1.28 | 1.29 | 0.89 | 23.3; 17.3; 9.2 | 1.01, from 1.75 |
| `map_overlap` | | 1.57 | 0.86 | 26.7; 26.1; 12.2 | 0.63 |
| `rechunk` | | 0.60, 0.97 | 1.00, 0.79 | 19.9; 16.1 to 22.2; 14.2 to 17.8 | 0.63 |
| `rolling_mean` | | 0.43 | 0.44 | Not measured; 28.8; 48.0 | 0.60 |
| `anomaly_mean` | 1.17 | 1.71 | 1.05 | 21.5; 23.2; 13.1 | 0.84, from 0.10 |

**`anomaly_mean` pays for its saved anomaly** in the first run. Its edit executes no task that reads an input, but two of the six files are still accessed, presumably by the client.
The workers' part of every edit is 0.7 to 2.1 CPU seconds, so the rest of its 3 to 6 s is the client's imports and checks.

## Where the targets stand

One round of `--scale 0.2 --workers 4 --edits 1 --edit-delay 6` (about 420 MB), on a shared 32-core machine at load 30 to 50. All answers equal Dask's.
`to_zarr_append`, `to_netcdf`, `save_mfdataset` and `xclim_heat_wave` were not compared. Single runs vary much: an earlier round at `--scale 0.3` gave first runs of 1.84 for `regrid`, 0.94 for `spectrum`,
1.18 for `map_overlap`, 0.85 for `zonal_average` and 1.13 for `anomaly_mean`. Neither three alternating rounds nor ten times the size was run.

| Workload | First run / Dask's | s | Imports, s | CPU s: workers + store; Dask's cluster | Stored MB | Edit / Dask's | s | Imports, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `many_chunks` | 0.88 | 6.6 | 1.9 | 9.0 + 4.2; 14.8 | 295 | 0.36 | 1.7 | 0.0 |
| `climatology` | 0.20 | 9.7 | 1.5 | 24.2 + 10.3; 90.3 | 396 | 0.28 | 1.4 | 0.0 |
| `rechunk` | 0.96 | 5.5 | 1.5 | 8.4 + 3.8; 9.7 | 267 | 0.48 | 1.8 | 0.0 |
| `rolling_mean` | 0.79 | 9.5 | 1.8 | 15.0 + 5.7; 31.6 | 253 | 0.46 | 3.3 | 1.3 |
| `regrid` | 1.74 | 7.6 | 1.5 | 12.8 + 5.6; 6.8 | 843 | 0.75 | 2.8 | 1.1 |
| `spectrum` | 1.59 | 5.4 | 1.6 | 7.4 + 3.3; 4.7 | 424 | 0.44 | 1.2 | 0.0 |
| `map_overlap` | 1.66 | 7.4 | 1.7 | 13.6 + 4.4; 7.0 | 266 | 0.56 | 1.6 | 0.0 |
| `zonal_average` | 1.08 | 9.3 | 3.9 | 7.7 + 1.5; 9.9 | 11 | 0.88 | 4.7 | 3.3 |
| `circulation` | 1.11 | 10.0 | 4.4 | 5.8 + 1.7; 12.1 | 5 | 0.51 | 1.4 | 0.0 |
| `quadratic_means` | 1.38 | 6.7 | 1.6 | 3.3 + 1.3; 4.2 | 14 | 0.53 | 1.7 | 0.0 |
| `vorticity` | 1.79 | 8.9 | 2.8 | 4.6 + 2.0; 4.3 | 139 | 0.44 | 1.7 | 0.0 |
| `satellite_filter` | 1.02 | 18.4 | 6.3 | 25.4 + 5.7; 21.0 | 339 | 1.56 | 6.9 | 3.1 |
| `day_of_year_quantile` | 0.89 | 27.4 | 4.2 | 77.9 + 5.5; 102.5 | 122 | 0.30 | 2.6 | 0.3 |
| `anomaly_mean` | 2.28 | 15.7 | 4.2 | 20.0 + 4.3; 8.9 | 373 | 0.54 | 1.7 | 0.3 |
| `cloud_optimize` | 1.47 | 11.5 | 1.7 | 9.3 + 3.6; 14.9 | 322 | 0.63 | 2.3 | 0.0 |
| `to_zarr_region` | 1.31 | 6.3 | 1.6 | 7.8 + 3.1; 7.6 | 340 | 0.54 | 1.6 | 0.0 |
| Geometric mean | 1.13 | | | | | 0.53 | | |

### Repeated work

No edit in the table executes a step of an earlier cell again, as far as the input reads show: 14 read no input file. Two notebooks read their input in the edited cell, as Dask's do.
`day_of_year_quantile` subtracts its quantile from all of it again, because that float64 excess is twice the input and is not saved. Its edit takes 0.30 of Dask's, but loading the excess was not timed.
`anomaly_mean` accesses half of its files although its anomaly is saved. The first edit of xclim's `window` reuses its mask
([dask-variable-boundaries.md](dask-variable-boundaries.md)). A filter on a column still repeats a `set_index` or a `merge`.

### Edits: 0.53 against 0.5, and one over 1

**The earlier figures measured an edit that starts while its preload server is still starting.** It then imports its libraries itself. `spectrum` took 2.2 and 2.4 s that way at `--scale 0.3`,
half of it imports, and 1.2 and 1.0 s at `--scale 0.1` with six seconds before each edit. `--edit-delay` sets that pause. Its default is still 0, and the five workloads of the earlier round then had a mean of 0.91.

The workers' part of an edit is 0.1 to 1.9 CPU seconds. The three worst ratios are the edits that still imported:

| Workload | Reason | Limit |
| --- | --- | --- |
| `zonal_average` | It imports flox and numba, which no server preloads, and replays a cell for their state: 3.3 of 4.7 s. | Dask's script has the same imports, so about 0.6 until those libraries are preloaded. |
| `satellite_filter`, `regrid` | 3.1 and 1.1 s of imports. A server postpones its start while all cores are busy, which is the probable cause. That was not confirmed. | Without those imports, 0.86 and 0.46, by subtraction. |

An edit without imports takes 1.2 to 2.3 s, against Dask's 2.8 to 5 s. Most of Dask's time is its imports, so at this size the ratio says little about the graphs.

### First runs: 1.13 against 0.9, and 8 over 1.25

- **The client's start.** Both systems import the libraries. Opening the dataset, with those imports, takes recell 2.0 to 4.8 s, and Dask's client uses 2.0 to 5.4 CPU seconds in all. `quadratic_means`
  and `vorticity` use about as much CPU time on their workers as Dask, store little, and spend half of their run there. Without their computing cell, their ratios would still be 0.97 and 1.40, so load on the client's start decides these two.
- **Saving, which Dask's first run does not do.** `regrid` saves 843 MB. Its store nodes use 5.6 CPU seconds, and its workers 6.6 more than Dask's: 14 ms per MB in all. In a profile at `--scale 0.3`,
  the interpolation had 70 of 655 samples and decoding the input 35. Writing, reading, hashing, compressing and sending blocks had at least 220, the largest single item 38, and the worker's event loop 72.
  `spectrum` and `map_overlap` are alike. With two durable copies, 0.9 is therefore missed when a step is about as cheap as its result is large.
- **`anomaly_mean`** uses 20 CPU seconds on its workers in both rounds, and Dask's 22.6 in one and 8.4 in the other. The difference is presumably numba's compilation and its cache on disk. That was not profiled.
  Nor were `cloud_optimize` and `to_zarr_region`, which save their output.
- Of the two largest graphs, `climatology` takes 0.20 and `rolling_mean` 0.79. None at this scale has 40,000.

One general cause was found and fixed: transposed blocks missed the worker's cache ([dask-task-overhead.md](dask-task-overhead.md)).

### Stored bytes: `regrid` 2.5 and `spectrum` 2 times their variable, against 1.5

| Workload | Variable | Stored | Where the rest is |
| --- | --- | --- | --- |
| `regrid` | 337 MB | 843 MB | The first of its two interpolations, 505 MB of float64 |
| `spectrum` | 212 MB | 424 MB | The complex result of `rfft`, which is saved in place of its amplitude |

Both are results of library functions of unknown cost, which are always saved. That makes each call execute once, also across cells and after a worker is lost, and keeps a random sample.
Each [design](dask-task-overhead.md#not-built) that drops them gives up one of those guarantees, so these ratios are the limit while the guarantees hold. `anomaly_mean` stores 373 MB for a variable of 105 MB,
and `day_of_year_quantile` 122 MB for 211 MB. The anomaly is what lets the edit skip its input.

### Faults and compatibility

| Check | Outcome |
| --- | --- |
| Two of three workers are killed in a rechunk, and in a `set_index`, each after a function that draws unseeded numbers | The answers are right, and each draw executed once (`test_transient_values.py`). Other saved tasks are not counted. |
| Dask's array, bag and delayed tests | 5,724 pass. Five fail only on recell and three also without it, as many as before. Its dataframe tests were not run. |
| A partner without the inputs edits the threshold | Holds for the arrays of `test_variable_boundaries.py` and `test_xarray_notebook_edits.py`. It was not tried for a dataframe. |

## Release 0.4.0

One round at d3e45360 and two at 2a92a8c3, with `--scale 0.5 --edit-delay 6`, five workloads at a time on six cores each of an otherwise idle machine. An edit is the median of two. All answers were identical.
[Where the targets stand](#where-the-targets-stand) has the causes of the misses, except those of `xclim_heat_wave` and `to_netcdf`, which were not profiled.

| Workload | First run / Dask's | s in round 1 | Edit / Dask's | s in round 1 | Stored / input | Input files that the edit read |
| --- | --- | --- | --- | --- | --- | --- |
| `anomaly_mean` | 2.45, 2.35, 2.81 | 22.2 | 1.14, 0.85, 1.02 | 4.8 | 0.80 | 20% |
| `circulation` | 1.47, 1.11, 1.38 | 9.1 | 0.41, 0.49, 0.41 | 1.0 | 0.01 | 0% |
| `climatology` | 0.60, 0.63, 0.71 | 15.9 | 0.39, 0.31, 0.31 | 1.4 | 0.81 | 0% |
| `cloud_optimize` | 0.96, 1.22, 0.82 | 9.3 | 0.51, 0.49, 0.47 | 1.7 | 0.76 | 0% |
| `day_of_year_quantile` | 0.79, 0.96, 1.05 | 45.6 | 0.61, 0.52, 0.68 | 5.4 | 0.13 | 100% |
| `many_chunks` | 0.91, 0.96, 1.21 | 10.4 | 0.30, 0.32, 0.37 | 1.9 | 0.70 | 0% |
| `map_overlap` | 1.79, 2.15, 2.46 | 9.7 | 0.49, 0.38, 0.46 | 1.6 | 0.63 | 0% |
| `quadratic_means` | 1.46, 1.58, 1.50 | 4.6 | 0.43, 0.50, 0.49 | 1.0 | 0.03 | 0% |
| `rechunk` | 1.43, 1.57, 1.19 | 8.4 | 0.60, 0.53, 0.66 | 1.8 | 0.63 | 0% |
| `regrid` | 2.26, 2.57, 2.34 | 10.3 | 0.48, 0.38, 0.48 | 1.5 | 2.00 | 0% |
| `rolling_mean` | 0.67, 0.75, 0.86 | 13.2 | 0.26, 0.25, 0.25 | 1.8 | 0.60 | 0% |
| `satellite_filter` | 1.76, 1.52, 1.60 | 16.0 | 0.41, 0.29, 0.35 | 1.0 | 0.78 | 0% |
| `save_mfdataset` | 0.35, 0.41, 0.38 | 11.3 | 0.51, 0.52, 0.50 | 1.8 | 0.66 | 0% |
| `spectrum` | 1.40, 1.86, 1.42 | 6.7 | 0.39, 0.41, 0.42 | 1.0 | 1.01 | 0% |
| `to_netcdf` | 2.43, 2.02, 1.81 | 9.9 | 0.50, 0.52, 0.44 | 1.1 | 0.66 | 0% |
| `to_zarr_append` | 1.12, 1.46, 1.29 | 7.4 | 0.47, 0.54, 0.45 | 1.3 | 0.81 | 0% |
| `to_zarr_region` | 1.15, 1.41, 1.22 | 7.5 | 0.46, 0.49, 0.51 | 1.3 | 0.81 | 0% |
| `vorticity` | 1.18, 1.64, 1.36 | 4.5 | 0.44, 0.53, 0.47 | 1.1 | 0.33 | 0% |
| `xclim_heat_wave` | 1.18, 1.24, 1.52 | 63.7 | 1.24, 1.25, 1.30 | 29.6 | 0.43 | 20% |
| `zonal_average` | 1.44, 0.92, 1.47 | 8.2 | 0.95, 0.77, 0.94 | 3.5 | 0.02 | 0% |
| Geometric mean | 1.21, 1.29, 1.30 | | 0.51, 0.48, 0.51 | | | |
