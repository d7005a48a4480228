# Dask graphs that the scheduler was not designed with

## Problem

The scheduler had been measured on one anomaly analysis. `benchmarks/dask_graphs.py` has twenty other computations,
and its first run was slower than dask.distributed on eleven. Counting saved bytes, forks and CPU time per process
showed two causes: results that were saved although they are cheaper to recompute, and a fork per task.

## Changes

Single runs before and after each change, with 3 stores and 5 workers on a machine at load 20 to 60. The array is
284 MB in 36 files. CPU time is the sum over the client, workers and stores, and is inflated by that load.

| Change | Workload | Saved results | CPU time | Wall time |
| --- | --- | --- | --- | --- |
| Tasks write whole Zarr chunks | `to_zarr` | 284 MB of blocks to the chunk files alone | Client 4.9 to 0.6 s | 5.5 to 2.0 s |
| The client computes cheap blocks itself | `to_netcdf` | 284 MB to none | 6.7 to 0.4 s | 2.0 to 0.4 s |
| | `load` | 284 MB to none | 8.9 to 1.5 s | 3.5 to 1.5 s |
| Dataframe steps have cost profiles | `dataframe_set_index` | 960 MB to 80 MB plus the shuffled parts | 26 to 12 s | 4.7 to 2.7 s |
| | `dataframe_groupby` | 81 to 1.3 MB | 4.7 to 2.8 s | 1.0 to 0.8 s |
| So do the steps of `read_text` | `bag` | 101 to 2 MB | 6.6 to 5.2 s | 1.2 to 1.4 s |
| An `einsum` with a linear cost is a cheap step | `weighted_mean` | 180 to 36 tasks | 5.0 to 2.9 s | 1.0 to 0.9 s |
| Processes are reused after fsspec reads, pyarrow's lazy imports and Zarr writes | `dataframe_groupby` | | Task processes 2.9 to 0.8 s | 1.5 to 0.9 s |
| flox's steps have cost profiles, and their processes are reused | The anomaly's edit with flox installed, 948 MB | 4.5 GB to 34 MB | 533 to 13 s | 61 to 4.7 s |
| Task processes reuse freed buffers (measured with the equivalent `MALLOC_*` variables) | Five array workloads | | System time of tasks 15 to 45% lower | No clear change |

flox was the worst case, and was found only by installing it: xarray switches to it silently. It is not a test
dependency, because that would change the graph of every `groupby` test. One test uses it when it is present.
With numba too, tasks used 123 s of CPU time in 11 s on 5 slots, so workers now set `NUMBA_NUM_THREADS`.

## Rejected

- **Choosing local blocks by timing a first read.** It would cover any file system, but two runs of a cell would
  execute different tasks. The rule uses the first file's codec instead.
- **Tasks that replace existing Zarr chunks.** Installing a file first backs up content that the store never saw, so
  updating a region would copy the old region to `RECELL_HOME`. Those writes stay in the client.
- **Grouping blocks that share a chunk into one task.** The client writes them, which needs no new mechanism.

## Wrong answers found

- Making fsspec's paths portable gave a colleague the author's paths from `read_text(include_path=True)`, and the same
  test failed for `read_csv(include_path_column=True)`. Both now depend on the notebook's location.
- `persist()` returned at once even without a `Client`, where Dask's blocks. `persist()` followed by deleting the Zarr
  store saved fill values. It now blocks unless a `Client` is open.
- Workers read `memory://` from their own empty file system, which Zarr turns into fill values.
- A delayed function that appends to a global list changed a copy. Hashing a task's globals after each call would
  detect every such case, but would also move each function with a memo dictionary into the kernel. Only calls with
  no result and no written file were repeated there, until [dask-local-semantics.md](dask-local-semantics.md).
