# Saving at the notebook's variables

## Problem

The planner saved the first node whose accumulated cost passed a limit. On the notebooks of `benchmarks/geoscience`, that
node was below the threshold in `vorticity`, an inner sum in `rolling_mean`, and none in `rechunk`. Their edits read all
the input again. `python -m benchmarks.geoscience.plans` prints what a first run saves.

The information was already there: a variable is stored as a [segment](dask-lazy-variables.md), and a graph knows its segments.

## Options

| Rule | Outcome |
| --- | --- |
| Save only the variables that the computing cell reads | Not built. In `hot_days = (anomaly > 3).sum("time")`, followed by a plot, that is the variable below the threshold. |
| Save a variable when a second graph uses it | Not built. The colleague's first edit is that second graph. |
| Save every variable | Not built. `celsius` and `is_hot` would each copy the archive, and an edit over 40,000 blocks would save 40,000 masks. |
| Save every variable that costs more than loading it | Planned only. `climatology` saved three rearranged copies of its 2.1 GB, and `day_of_year_quantile` 5.3 GB of rolling windows. |
| The same, without variables that only their own cell uses, and without those over twice the size of their input | Chosen. `climatology` saves one copy, and `day_of_year_quantile` no windows. |

The rule looks only at a block's ancestors. Its price: `satellite_filter` saves `moisture` (1.7 GB) although only its monthly
mean is compared, because the threshold could as well be in that mean.

## What else had to change

- **A call's identity depended on the boundaries.** A user function was keyed on the digest of an unsaved block, but on the content
  of a saved one. A block becomes a variable's when its cell ends, so the next cell would have repeated every call. Each large result
  of a library step now counts by its digest. That costs one more task for a saved block. It also ended the rerun when an inexact
  input gained a second use. My first version still differed, because the libraries of the block's steps were among the call's modules.
- **Summaries named only whole task results.** Small blocks of a variable share a task, by tile, so a summary now names parts too.
- **A rechunk's blocks can be aliases** of keys that no layer is named after, which a summary cannot list. Such a node takes the variable's key.
- **A rechunk looked like one pass**, because a slice paid only its share of its block. For this decision, a small slice and a join
  of slices each cost one more transfer.
- **A variable was saved in part.** `diff` leaves blocks of 72 days and of 1 day. The short ones were not worth saving, so the edit of `many_chunks` still
  read 95% of the files. Once a block of a variable is saved, the following ones now are. Slices with literal bounds also have their own sizes, instead of equal shares.
- **flox declares one group for the levels of its tree**, so 105 MB partial results counted as 0.3 MB. A step that combines blocks of one layer
  now has their size if its declared size is under a sixteenth of that.
- **Merged blocks took the position of the first in the list of tasks**, before the slices of the others, so a two-stage rechunk to small blocks failed with a `KeyError`.
  Only the run at 1,000 by 1,000 blocks showed it. 300 random graphs did not.

## Independent test: samples, and a threshold in the computing cell

22 other notebooks ran over 72 MB of Zarr in 20 chunks, or 10 Parquet files, on a shared machine. inotify counted the opens of input files during an edit.

| Notebook | 0.3.0 | First version | Now |
| --- | --- | --- | --- |
| `x.isel(lat=3, lon=4)` of a gradient, or `x.isel(time=0)` of a rechunk | 20 and 40 opens | All of `x` saved | Only the slices saved, 0 opens |
| Rechunk, rolling mean and threshold in one cell | 0 opens | 20 opens | 0 opens |
| Four reductions of one formula, in its cell | 0 opens | 34 opens | 0 opens |

- **Samples.** The small slices of a variable take its place. Saving the slices of a single block too made the editable bundle of one map 64 MB instead of 4 MB,
  because a summary names only the blocks of variables, so the bundle needed the inputs. The rule therefore starts at 32 MiB of blocks. Above that, name the sample in an earlier cell.
- **The computing cell.** Its only boundary had become transient. The operand of a comparison with a scalar now counts as a variable there.
  My first rule took every comparison after a transient value: `day_of_year_quantile` then saved 8.2 GB and `xclim_heat_wave` 1.7 GB more.
  With only scalar comparisons that no stored value precedes, no plan of `benchmarks/geoscience` changes. The price: the `min_periods` test of a
  rolling mean is such a comparison, so its counts can be saved too. Treating the cell's named arrays as variables was not built, because it would save every rechunk that only feeds a user function.
- **Unchanged.** An anomaly or z-score of two passes reads its input again, by the rule above, as do the first block of a `cumsum` and a dataframe after `set_index`.

## Anomalies, masks and core dimensions

The rule priced a read as one pass. On a shared file system it is the slowest step: one chunk server gave 200 MB/s ([xarray-first-run.md](xarray-first-run.md)), whereas
saved blocks come from the workers' caches. I did not time both ways on such a mount, so the rules below rest on that figure. The plans are those of `benchmarks.geoscience.plans --scale 0.3`, with 631 MB of input.

| Rule | Outcome |
| --- | --- |
| Price every read at that rate | Not built. `celsius` would copy the archive, although a threshold of the raw variable has to read it anyway. |
| Save each variable that combines files with a saved value | Not built. An anomaly that is only averaged would be stored for nothing. |
| The same, if only exact steps separate it from a comparison, or if it is the unnamed operand of one with a scalar | Chosen. A daily or monthly anomaly, a z-score, and `abs(z) > t` start at saved blocks. `anomaly_mean` stores its anomaly. |
| Also an unnamed operand in a wider type | Dropped. `day_of_year_quantile` planned a float64 excess of twice its input, and a rechunk of that input. A named one is saved. |

My first test of "reads files" was `fetch_count == 0`. By reading, that also holds for a saved variable times a small vector of weights, so a node now counts the bytes that come from files.

- **A second threshold.** An edit of the `window` of xclim's warm spell index repeated the rechunk of the input, because the mask `tasmax > percentile` has several uses and was recomputed.
  A mask is now saved if a later comparison of its size needs nothing else of the files. `(x > t).sum("time") > n` and `x.where(x > 0) > t` save none.
  At `--scale 0.1` the edit's transient data fell from 974 to 210 MB, and no rechunk executes. 7 of the 18 tasks of the mask's batch still executed with "new arguments", although
  planning both graphs without a summary gives equal groups. A dump of both runs' stages showed why. In the first run, the percentile and the mask slice the same
  input blocks, so the mask's 18 tasks take transient slices. In the edit, a summary replaces the percentile, those blocks have few uses, and 7 other tasks read the files themselves.
  They compute the whole mask, not a part. No summary names the mask, because the edited cell defines it. The second edit has the plan of the first, and reuses it.
  Planning a cut-off graph like the whole one would repeat the slicing, and a summary for the unchanged steps of an edited cell was not built. The fix is [below](#separate-reads).
- **Core dimensions.** The layer of `apply_gufunc` declares its blocks without them, so `regrid`'s 1,265 MB were planned as 4 MB. Every variable below such a call then looked
  expanded, and was never saved. The call now takes the size of its output layer.

## Separate reads

The whole graph is now planned like the cut-off one: the computing cell gets its own copy of each read that the steps of an earlier cell's variable also use.
Only blocks within two exact passes of their read are copied, because those are never saved, so nothing is stored twice.

In `xclim_heat_wave --scale 0.1`, the first edit now executes none of the mask's 7 tasks. It executed 7 before. The price is a second read of the shared blocks in the first run.
Of the plans at `--scale 0.3`, only two change: the transient slices of `day_of_year_quantile` grow from 657 to 783 MB, and xclim's mask takes 11 tasks instead of 39.

## A filter after `set_index`

Dask's optimizer moves a filter such as `frame[frame.x > t]` before the shuffle, so an edited graph had no shuffle in common with the first.
I measured both ways on 12 million rows of four float64 columns in 12 Parquet files, with 4 workers on a shared machine. Seconds of `frame[frame.x > t].y.sum().compute()`, one sequence each:

| The filter keeps | Plan | First run | Two edits | Workers' CPU s of an edit | Stored by the first run; by each edit |
| --- | --- | --- | --- | --- | --- |
| 50% | Dask's: repeat the shuffle | 4.7, with cold workers | 2.1, 1.8 | 4.5, 4.1 | 97; 95 MB |
| 50% | Load the sorted partitions | 3.5 | 0.7, 0.6 | 0.6, 0.5 | 246; 0 MB |
| 1% | Dask's | 1.1 | 1.2, 1.2 | 2.0, 2.1 | 2; 2 MB |
| 1% | Load | 2.6, with a third of its tasks reused | 0.6, 0.6 | 0.5, 0.5 | 96, presumably sharing two columns with the run above; 0 MB |

Loading wins every edit, and a selective filter pays for that in the first run. So I kept the filter after the sort, and saved its partitions like a variable's. That was [withdrawn](#keeping-the-filter-gave-wrong-answers).

| Option | Outcome |
| --- | --- |
| Keep only the filters of a frame from an earlier cell | Not built. The row order would then depend on state that no cell's inputs describe. |
| Keep every filter | Rejected by reading Dask's code. `head` looks at one partition and `rolling` refuses short ones, and a kept filter can empty them. |
| Decide from the optimizer's table of dependents | Dropped. The table lacks the steps that the current pass has rewritten, so a filter before an `assign` still moved. |
| Keep it if only row-wise steps lead to aggregations or the final concatenation | Built, then removed. It was decided once, on the expression before it is simplified. |

- A comparison of 25 queries on 4 frames with Dask's plan found one other value: `describe` approximates its percentiles by partition. It and `reduction` now keep Dask's plan.
  The only remaining difference was the order of rows with equal keys.
- Dask can give a frame and its mask a sort each, with different columns. If their inputs were then partitioned differently, equal keys could be paired wrongly. Such a result is discarded for Dask's own plan.
- A filter still moves before a `merge`, where shuffling all rows can multiply the work. An edit of the columns that a query uses changes the shuffle too.

### Keeping the filter gave wrong answers

An independent test compared 30 queries after each of `set_index` and `sort_values` with plain Dask and pandas. Its filter was correlated with the key, as a selection of recent rows is.
Dask's plan then balances the remaining rows over all partitions, while the kept filter empties most of them. The wrong guess was that aggregations ignore empty partitions.

| Query after the filter | Dask and pandas | With the kept filter |
| --- | --- | --- |
| `max` or `min` of an int64 column (3 queries) | 1152921504606848175 | 1.1529215046068483e+18, because an empty partition contributes NaN |
| `name.map(len).sum()` | 1995 | `TypeError`, because an empty partition keeps its string dtype |
| A sort by strings whose nulls the filter removes | 480.0 | `NotImplementedError` while computing the divisions |

`reset_index` and `groupby.idxmax` differed too, but there Dask's own answer is not that of pandas. Null keys of float, datetime, `Int64` and categorical columns gave equal answers.
A list of safe aggregations would not help with null keys, or with the dtype that a row-wise step gives an empty partition. So the optimizer is no longer patched, and all 60 queries equal Dask's.
The design is in the commit "Keep a dataframe's filter after set_index and sort_values".

Sorted partitions are still saved where Dask itself leaves a comparison after the sort, as for a filter on the index. The price of the removal is the first table's gain.
Also, a partner without the input files could edit a filter on a column with the patch, and now gets an error that names a file. `(frame.x > t).sum()` needs no file.
