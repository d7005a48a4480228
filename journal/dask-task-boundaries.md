# Where a Dask graph is cut into tasks

## Problem

Dask's fusion joins an edited threshold to the costly steps above it, so identity must come from the unfused
graph. That graph is large: a monthly anomaly with a 3-day rolling mean over four small yearly files has 449,534
nodes, because xarray's `groupby` subtraction makes one block per day. Saving every node also copies the input
into the store several times.

Unless stated, the figures are for the `anomaly` workload of `benchmarks/xarray_anomaly.py` (120 netCDF files,
948 MB, 20,259 nodes) with 3 store nodes, on a 32-core machine shared with other jobs (load 20 to 50). Times cover
`compute` only. Stored sizes are per copy, after compression.

## Options

| Design | Tasks | Stored | Cold | Threshold edit |
| --- | --- | --- | --- | --- |
| Every computed node is a saved task (6 workers, 3 runs) | 12,720 | 2,241 MiB | 17.8 to 18.4 s | 5.5 to 7.0 s |
| Cost model, as chosen (alternating with the row above) | 98 | 6 MiB | 1.6 to 1.8 s | 1.2 to 1.5 s |
| Cost model, splitting by number of slices (8 workers, 1 run) | 237 | 1,128 MiB | 9.1 s | 2.0 s |
| The same, splitting by number of consuming tasks | 98 | 7 MiB | 4.9 s | 1.9 s |

The first row is today's code with `MIN_TASK_COST` very negative and `MIN_REDUCTION_RATIO` zero. The third is
commit dea30d0. The last two rows include the workers' first imports and hashing in the client.

Measured durations were rejected without being built. Boundaries are part of a task's identity, so a rule that
depends on timing would give two users different fingerprints for one graph. The model uses function names and
declared block sizes only. A function that it does not know is saved, so a gap costs space and not reuse.

## Inputs of user functions

Inlining the reads into a user function's task would put the file in its identity. Appending a year to a Zarr
store or a netCDF file would then execute every block again. So the function is keyed on the digest of its input
block. A separate task computes that digest, and the function's task recomputes the block and verifies it.

With a light function (a standard deviation along one axis) over the same files, 3 alternating runs:

| Input blocks | Stored | Cold |
| --- | --- | --- |
| Saved (`MIN_DIGEST_ONLY_SIZE` very large) | 538 MiB | 2.6 to 3.0 s |
| Digest only, read twice | 3 MiB | 1.0 to 1.1 s |

The second read came from the page cache. On a network file system it is a second transfer; that was not
measured. Blocks that pass through `exp`, `sin` or a sum are saved, because another processor may round them
differently and fail the verification.

## Wrong guesses

- **Counting slices.** Each monthly block has 30 daily slices, which looked like 30 reads. They end up in two or
  three tasks. The planner now propagates the set of consuming tasks upstream.
- **Reductions are small.** With one time step per block, a partial mean is three times its input, and a mean
  over 256 such blocks saved 12.9% of them. Levels of a reduction tree are now saved only at 1/16 of the data
  behind them: 1,000 daily files went from 11.5 to 4 MiB.
- **Slices partition their block.** Broadcasting a climatology takes 300 slices that each equal the block. Saving
  the block instead took that stage from about 0.8 s to 0.2 s.
- **The function table was complete.** Listing the opaque steps of 44 common xarray expressions showed that
  `sum` saved a block of zeros per input block.
- **Reading part of a block saves time.** A monthly climatology over yearly blocks read each file 12 times. Read
  windows make that once, but from the page cache the gain is within the noise: 1.20, 0.68 and 0.85 s with them
  against 0.79, 0.97 and 0.95 s without, for mean, max and sum. They stay for the bytes, and because a task then
  depends only on the Zarr chunks that it uses.
- **The cyclic garbage collector slows planning.** Disabling it changed nothing: 9.3 s against 9.4 s for a
  rolling mean over four years of daily blocks.

## Against dask.distributed

`python -m benchmarks.xarray_anomaly`, 3 store nodes and 12 workers each, on an otherwise idle 32-core AMD EPYC.
Median and range of 3 alternating runs on new data, in seconds, including `open_mfdataset` and graph construction.

| Workload (Dask tasks) | Phase | recell | Dask | Ratio | Stored per copy |
| --- | --- | --- | --- | --- | --- |
| anomaly (20,366) | cold | 3.2 (3.1 to 4.0) | 13.9 (12.8 to 14.7) | 4.3 | 0.8% |
| | edit | 2.6 (2.5 to 2.8) | 13.8 (13.4 to 14.3) | 5.2 | 0.3% |
| filtered_anomaly (20,366) | cold | 20.4 (19.7 to 21.1) | 25.7 (25.5 to 28.3) | 1.3 | 52% |
| | edit | 2.7 (2.5 to 2.7) | 26.6 (26.1 to 28.3) | 10.0 | 0.1% |
| mean (282) | cold | 1.4 (1.3 to 1.6) | 2.0 (2.0 to 2.1) | 1.4 | 0.5% |

The aims were 2 times Dask cold and 10 times on an edit, and each large workload meets one. The anomaly has no
costly step to reuse: its edit rereads the files, and about half of the wait is xarray opening files and building
the graph. The filtered cold run is mostly the median filter, which both tools have to run. The same edit as a
whole `recell run` command, with imports and checkpointing, takes 5.6 s (5.2 to 5.9) and 5.3 s (5.0 to 5.4).

### Where the edit's time goes

Three later runs on the same hardware split the anomaly's edit. It still takes 2.69 s (2.63 to 2.75) against Dask's
13.1 s. xarray spends 0.92 s opening the files and 0.77 s building the graph before any scheduler is called, which
alone exceeds the 1.3 s that a factor of 10 allows. The scheduler's part is 1.03 s (1.00 to 1.05) against 10.8 s.
Pausing the cyclic collector, shortcuts in translation and an early exit for read windows gave no gain in the total
that exceeds the range, and were not timed one by one. The whole command fell from 5.6 to 4.45 s (4.38 to 4.60),
together with other changes to the engine. A profile under load had put 1.3 s of it in a `realpath` per lazily opened file.

## A test count that meant little

The first runs of Dask's own suites passed over 5,700 tests in under two minutes. `assert_eq` defaults to the
synchronous scheduler, so most of them never reached recell. With that default replaced, 3,692 failed, nearly all
because the helper reads a persisted graph's entries and expects a `result` method. docs/dask.md has the count
with that method added.
