# Values that only connect two tasks

## Problem

Every value that crossed a task boundary was a task result: compressed, written twice, synced and kept. The plan of
`xclim_heat_wave` in `benchmarks/geoscience` saved about 16 GB for 2.1 GB of input and a variable of 0.11 GB. Most of it was rechunk slices
and inner steps of a run-length count. `anomaly_mean` saved flox's partial results, which are larger than the input.

## Design

A producer is an ordinary saved task, but its result has only the digest of each transient block. The blocks stay in one file on its worker.
So fingerprints, file observations, summaries, GC and bundles need no new case, and a user function has the same identity for a transient,
a recomputed and a saved input.

| Question | Chosen | Rejected without building it |
| --- | --- | --- |
| Finding the holder | A directory in the queues' memory, by digest | An address in the result makes it differ between executions, which `verify` and lost-result recovery both compare. |
| A lost value | The consumer reports a missing input, and the client executes the producers again without saving anything. Their digests must be equal. | A recipe in each consumer, as for digest inputs: each of 100 consumers would carry, and after a loss repeat, all 100 producers. |
| Deleting | After the number of uses that the plan has | Least recently used: a shuffle needs its oldest values first. |
| No room, or a holder that consumers cannot reach | The producer puts the values in the store, unreferenced, for GC to remove | Failing would break clusters whose workers cannot connect to each other. |
| What may be transient | Library steps only, from 128 KiB, that are not 16 times smaller than their sources | Results of unlisted functions. Entropy use is observed in Python but not in native code, and a recomputation that differs would discard saved work. |

An inexact step can round differently on another processor. Its digest then differs, its entry is discarded, and the graph is submitted once more,
so no answer mixes two versions. To keep that away from user functions, their inexact inputs are still saved.

## The planner

| Value | Before | Now |
| --- | --- | --- |
| Slices, or a block that many tasks slice | Saved | Transient |
| Operands of a tree level that are cut for parallelism | Saved | Transient unless reduced |
| A step with several uses | Saved | Fused if all uses are in one task, or else transient |
| A costly step inside the definition of a saved variable of similar size | Saved twice | Transient |
| A costly step that is over twice the size of its sources, such as int64 counts of a mask | Saved | Fused into the next narrower step |
| Any other costly step | Saved | Saved. A script, or a cell that has both the work and the threshold, has no other protection. |

A variable below a transient value inherits its cost, and is therefore saved.

## Decoding each chunk once

The planner priced a read as one pass, whatever its codec, and so preferred 8 merged tasks that each read all 101 Zarr chunks of `rechunk`.
A block is now not read repeatedly if its first array is compressed, unless the slices follow the stored chunks, as the months of a yearly file do.
Merging also ignored the cost of saving its roots, and gave a rechunked variable of 2.1 GB to 4 tasks. It now has 100.

A price for each codec was the alternative. At 4 passes for zstd, the model still reads a block three times, and that needs a table of codecs.
The cost of the stricter rule is in halos: `map_overlap` now passes whole blocks between workers, instead of decoding each three times.

## Measured

Single runs with 3 store nodes and 4 workers, on a 32-core machine that was shared, at load 15 to 45. The times are therefore only indicative.
`python -m benchmarks.geoscience NAME --workers 4 --edits 1`, with the options in the table. Disk includes the input, two copies and the workers' caches.

| Workload | First run, s: recell / Dask | Edit, s: recell / Dask | Stored per copy | Peak disk, GB: recell / Dask |
| --- | --- | --- | --- | --- |
| `xclim_heat_wave --scale 0.2`, before chunks were decoded once | 73.5 / 46.4 | 30.6 / 26.2 | 0.39 GB; 1.24 GB in 0.3.0 | 3.7 / 0.4; 11.3 in 0.3.0 |
| `anomaly_mean --scale 0.2` | 18.3 / 18.9 | 7.5 / 10.1 | 0.06 GB | 2.7 / 0.4 |
| `rolling_mean --scale 0.2`, before chunks were decoded once | 8.3 / 13.7 | 3.6 / 5.1 | 0.25 GB | 1.1 / 0.3 |
| `rechunk --scale 0.2` | 7.3 / 5.8 | 3.2 / 3.7 | 0.27 GB | 1.4 / 0.8 |
| `rechunk --chunk-divisor 10`: 1,044 by 1,000 blocks, 2.1 GB. The systems ran ten minutes apart. | 19.5 / 28.5 | 5.3 / 13.7 | 1.34 GB | 7.0 / 3.8 |
| The same with `--scale 0.4 --workers 3 --worker-memory-gb 1` | 13.3 / its P2P workers were killed | | 1.14 GB | 4.5 / 1.4 |

The figures of 0.3.0 are from a run with six workers. `dataframe_set_index` of `benchmarks/dask_graphs.py --years 3 --workers 4` took 1.73 s against Dask's 1.83 s, and 0.3.0 took 1.76 s
against 1.47 s, so no gain is shown for dataframes. A rechunk still follows Dask's plan for tasks, which moves the data twice at these sizes.

`regrid` still stores 2.5 times its variable, because both interpolations are unlisted functions. A task could keep such a result transient if it measured
that the call was faster than saving. That was not built, for the reason in the first table.

## What failed

- **Counting a use when a value is read.** A consumer that lacked 2 of 12 inputs used up the other 10. The recovery restored the 2, the next attempt
  lacked the 10, and so on until the retries ended. The test of `verify` found it. A use now counts once the task's steps have finished.
- **Pricing slices without their fetch.** With keeping at 6 passes instead of 32, the omitted 4 mattered: 20 copies of a broadcast climatology, 2.1 GB, looked cheaper than its one block.
- **Demoting any inner step of a saved variable.** If that step stands for an earlier variable that is too cheap to save by itself, an edit of the later variable would repeat it.
  I found that by reading.

## Independent test

Two-stage rechunks of 72 MB and dataframe shuffles ran on 3 workers of a shared machine, most with an unseeded user function upstream. Every answer was right, and that
function never ran again, after: killing two workers or all, restarting them in turn, pausing one, killing a store node with a worker, `gc` during and after the run,
and a 30 MB worker cache. Two users at once, and an input replaced during the run, also ended with consistent answers.

A rechunk of 1.6 GB on four workers of 700 MiB left 10 MB in the store. When three of them were stopped during the run, it left 1.0 GB for GC: a consumer cannot
tell a stopped holder from an unreachable one, so recomputed values pass through the store. With 400 MiB the run fails with the memory error, since one task holds 200 MB of
Dask's intermediate blocks and their concatenation. 0.3.0 plans the same tasks.
