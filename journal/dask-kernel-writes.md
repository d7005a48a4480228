# The writes that stay in the kernel

## Problem

Tasks write the new whole chunks of a local Zarr array, also for `region` and `append_dim`. Every other write ran in one thread of the
kernel: chunks on S3, existing and partial chunks, and netCDF files. On S3 each chunk then waited for the previous one's response.

One round of `python -m benchmarks.geoscience WORKLOAD --scale 0.1` before the change, with 6 workers on a shared machine at load 40 to 60:

| Workload | First run, recell / dask.distributed | Edit |
| --- | --- | --- |
| `to_zarr_region` | 5.8 / 3.9 s | 4.0 / 3.1 s |
| `to_zarr_append` | 5.1 / 4.5 s | 3.2 / 3.0 s |
| `save_mfdataset` | 15.2 / 13.3 s | 6.1 / 5.7 s |
| `to_netcdf` | 10.1 / 5.9 s | 5.7 / 4.8 s |

These were neither profiled nor repeated after the change, which does not touch netCDF or new local chunks.

## Options

| Option | Outcome |
| --- | --- |
| Tasks upload the chunks | Not built. A paused worker's attempt can upload after a later cell has rewritten the store, and no publishing step can refuse it ([s3-outputs.md](s3-outputs.md)). A conditional PUT does not help, because `mode="w"` makes the key absent again. Each worker would also need write credentials. |
| Tasks upload the parts of multipart uploads, and the kernel completes them | Not built. This does fence a late attempt, but costs three requests per chunk and needs the credentials too. It is the design to try when the kernel's link is the limit. |
| One task per file of `save_mfdataset` | Not built. xarray creates each file in the kernel, so the task would update it in place, which cannot be staged or retried. |
| The kernel overlaps the writes of distinct whole chunks | Chosen. A killed or duplicated attempt still writes nothing. |

A partial chunk, a second write of one chunk, a user function and any step that depends on a write first wait for the pending writes.
`compute` does not return or raise while one is running.

## Measurement

`python -m benchmarks.s3_writes --workers 2 --chunks 60`: 1 MB chunks, SeaweedFS behind a proxy that delays each response by 30 ms,
and every answer checked. The times are of the `to_zarr` call. "One thread" is the same code with `MAX_PENDING_COUNT = 1`.
The machine was shared, at load 55 to 80, so the spread is large.

| Round | One thread | 10 threads | dask.distributed |
| --- | --- | --- | --- |
| 1 | 13.4 s | 7.0 s | 8.7 s |
| 2 | 14.4 s | 11.4 s | 9.3 s |
| 3 | 10.2 s | 6.2 s | 13.7 s |

Dask's concurrency grows with its workers, and the kernel's does not, so Dask should lead on a larger cluster. That was not measured.
The limit of 10 is the size of botocore's default connection pool, and was not tuned.

An independent test stored blocks that mix whole and partial chunks and shards, locally and on S3, also with `return_stored=True`. All values were right, and a copy without the local stores restored them.

## A task for each file of `save_mfdataset`

The objection above holds only if xarray creates the file in the kernel. A task now gets the dataset without its graph, and its blocks, and calls `save_mfdataset` for that one file,
so the file is an ordinary staged output. The variables become lazy again first, because xarray chooses other units for a loaded array of dates.
The step is a listed one, not a call: a call's blocks would each be hashed by another task and then read again.

Six zlib files of 105 MB on four slots, once each on a shared machine: the cell took 7.4 s instead of 16.0 s. dask.distributed fills one file after another, and its whole run took 25.3 s against 11.8 s.
Tasks also replace existing files. Leaving those to the kernel, as for Zarr chunks, could lay out a rewritten file differently, and so rerun its readers.
`to_netcdf` has one file, so a task would gain nothing.
