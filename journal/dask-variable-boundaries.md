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
