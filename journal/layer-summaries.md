# Stopping a graph at its saved blocks

## Problem

An edit of the threshold needs the 2,400 saved blocks of the archive benchmark. Finding them meant loading the layers of every
file, translating them, and looking up two rounds of tasks, because a call's fingerprint contains the digest of its input block.
[Summaries of a `map`](lookup-summaries.md) had gained little, since their key needed every argument. A segment's digest needs none.

## Each change

`python -m benchmarks.archive --grid 16 32`, 8 workers, three alternating edits at load 47. Seconds for the whole `recell run`.

| | Wall time | Client CPU time |
| --- | --- | --- |
| Variables saved by layer | 6.6, 6.7, 6.1 | 5.8, 5.7, 5.3 |
| Stored arrays are not loaded | 4.6, 5.1, 4.9 | 3.8, 4.0, 4.0 |
| Summaries | 3.4, 3.6, 4.4 | 2.5, 2.7, 2.9 |
| Reductions start during translation | 3.6, 3.5, 3.3 | 2.6, 2.7, 2.7 |

The limit is the imports of xarray, Dask and matplotlib, about 1.7 s, plus the plot and the tasks. In a profile with one task per
block, `compute()` spent 0.07 s translating, 0.10 s confirming 4,800 tasks and their files, 0.15 s planning and 0.47 s waiting.
Over a variable of 40,000 saved blocks, a computation takes 0.08 s for 40 of them, 0.67 s for 4,000 and 5.2 s for all.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What has a summary | A segment | A layer: 10,000 files with `preprocess` would need 10,000 entries and lookups. The price is that blocks computed in the cell that defines them are summarized only by a later computation. |
| What it holds | References to task entries, confirmed on each use in 0.04 s | Block digests with a digest of all inputs. One changed file would void all of it, a slice would depend on every file and replay every task's output, and GC could drop an entry that the summary outlived. |
| When inputs are checked | After translation, for the blocks used | Before it: a plot of one point would check 40,000 files. |
| Which blocks | Those that any graph saves | Every saved block. A function's input is identified by a digest or by a saved result, so its calls would rerun depending on what had been computed before. |

## A stale answer

Take `a` from files, computed in one cell, and `b = a.map_blocks(g)`, computed in a later one. The second graph stops at the summary of `a`,
so its calls of `g` received plain results, and the table of `b` had rows for those calls only. After a file changed, the cell executed
again as it should, confirmed `g` alone, and printed `[0. 2. 4.]` for `[0. 20. 4.]`. No test had two summaries in a chain; I found it
by reading the code.

A table now copies the rows behind such inputs. Referring to the earlier table would save that space, but a row's inputs would then
span tables that are replaced independently.

## Tasks of the reduction

Dask's first level joins 16 blocks, of which a worker caches at most a few. Each saved block of 1 MiB or more now gets its own task,
and a partial result is saved once it has 64 inputs or 1 MiB of them. The gain depends on the network, and was not measured by itself.
[Tiles](block-tiles.md) later replaced the task per block.

## Starting early

At 10,000 files, translating and planning takes about 8 s (extrapolated from 1.9 s at 2,500). Planning each window of 8,192 nodes lets the
first task start 3.5 s after the command. It stops at the first user function or multiply sliced block, whose tasks depend on later nodes.
Submitting a copy of the first window speculatively was rejected: it starts one task early, but hides almost none of the planning.

## The first run

On 43 machines with MooseFS, a worker's profile showed each file crossing the network three times: 9.3 s per slot to open the files,
6.4 s to hash their blocks and 8.4 s to read them again, for 3.1 s of filtering.

| Change | Effect on one machine, single runs |
| --- | --- |
| `open_mfdataset`'s closers need no task, and results are loaded while later tasks run | The opening cell went from 25 s to 18 s, together with faster loading of cftime dates. |
| Tasks that read one file prefer one worker, whose page cache has it | 61% of all tasks ran at their preferred worker. A local disk cannot show the gain. |

Hashing a block and calling the function in one task was not built. It would have to publish two entries from one trace, and could not
tell the function's own reads of that file from those of the block. Identifying the call by its file was rejected, because a changed
attribute would then rerun it.
