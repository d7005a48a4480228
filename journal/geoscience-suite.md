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
