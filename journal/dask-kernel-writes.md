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
| Tasks upload the parts of multipart uploads, and the kernel completes them | [Built later](#tasks-upload-the-parts). This does fence a late attempt, but costs three requests per chunk. |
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

## Tasks upload the parts

With the overlapped writes, every block was still saved twice in the store, fetched by the kernel, and compressed and sent there.
Now the kernel creates a multipart upload for each chunk, the task that computes a block encodes it and uploads the only part, and the kernel completes the upload.
My objection that workers would need credentials was wrong: a presigned URL covers exactly one part of one upload.

| Question | Answer |
| --- | --- |
| A late attempt | It changes no object. After the completion its URL is refused. |
| A second attempt replaces the part with other bytes, or gets another ETag | AWS then refuses the completion with `InvalidPart`, and the graph is submitted once more. So a graph that reads its target stays in the kernel. SeaweedFS keeps both parts, so the test sends a wrong ETag. |
| A worker cannot reach the server | The task returns the bytes. The kernel uploads them as the same part, so the ETag, which a replay compares, does not depend on the route. |
| Reuse | The cell's outputs are the ETags of the kernel's completions, as before. The upload's id is in the task's identity, so no task stands for another upload. |

`python -m benchmarks.s3_writes --chunk-mb M --chunks N`, with 4 workers and 30 ms of latency, on a shared machine at load 35 to 50. Seconds of three rounds, alternating with
Dask but not with each other. Every answer was checked.

| Chunks | Through the kernel | From the workers | dask.distributed, beside each |
| --- | --- | --- | --- |
| 40 of 8 MB | 6.6, 6.9, 7.5 | 6.3, 5.1, 6.3 | 5.4, 4.8, 8.2; 6.7, 4.9, 5.8 |
| 100 of 1 MB | 7.2, 5.8, 6.5 | 5.5, 5.7, 5.0 | 6.5, 6.3, 6.7; 6.6, 5.1, 5.0 |

The gain is about as large as the spread. On one machine the kernel has no link of its own to saturate, and one Python proxy carries all bytes, so the expected gain on a cluster is not measured.
The kernel's two requests per chunk, ten at a time, limit it to about 170 chunks a second at this latency. Smaller chunks than 1 MB were not measured, and stay in the kernel.

Two things went wrong at first. botocore presigned with Signature Version 2, the server refused every part, and only the test that counts the kernel's requests noticed, because the fallback gave right objects.
And `verify` wrote through the kernel, whose plain PUT gave equal bytes another ETag, so the next run wrote the store again. AWS itself was not tried.

### Independent test

24 chunks of 4 MB, 4 workers, 30 ms of latency, on a shared machine. A proxy limited only the kernel's requests, which stands for workers with links of their own.
Three alternating rounds after one that warmed the workers, with every answer checked:

| The kernel's link | Through the kernel | From the workers |
| --- | --- | --- |
| Unlimited | 4.2, 4.3, 5.4 s | 3.7, 4.1, 4.5 s |
| 100 Mbit/s | 9.5, 8.7, 8.7 s | 3.8, 3.2, 3.8 s |
| The kernel's CPU time; bytes added to the store | 1.4 to 1.5 s; 57 to 60 MiB | 0.7 s; under 1 MiB |

So the design stays. The test found two faults:

- **A session token was stored.** An argument of over 512 bytes becomes a blob, and a URL with a token is that long. The test server's keys have no token, so its URLs were inline. A bundle had no copy.
  The credential parameters are now part of the task's function, which is [never stored](bugs/module-secret-was-saved-with-task.md). Putting whole URLs there would make every task load those of all chunks.
- **An update in place was applied twice.** After `InvalidPart`, the second submission also repeated `counter + 1` into another array of the same `store` call. Every write of the graph must now go to an S3 array that it does not read.
  A user function that opens the target by itself is not recognized as a read. With `dask.distributed`, a repeated task has the same fault.

A worker that is killed during an upload, a refused connection, `region` and `append_dim` gave the right objects. A killed kernel still leaves its uploads open: a later run cannot tell them from those of a running writer.
