# Equal values with unequal digests, and the reverse

## Problem

The [second review](second-stale-answer-review.md) left values whose digest changed when they were used or built again. The
documented limits also listed cases that gave a wrong result and could be detected. Each cause below was found by comparing the
opcodes of two payloads, or by a case in `tests/reruns/cases/identity.toml`.

## Dask collections

A key's token hashes absolute paths and modification times. If a colleague edited the cell that opens a dataset, every cell below it ran.

| Option | Outcome |
| --- | --- |
| Rename the layers by content when saving | Not built: every task of a live graph would be rewritten. |
| Save the names, and hash the payload with its tokens numbered in order | Chosen. 15 of 18 expressions keep their digest after their files are touched. Two dataframes and `from_array(name=False)` do not. |

Numbering was not enough. Sets of dependencies iterate in the order of the names' hashes, and an overlap layer holds a bare token.
Graphs with user code or random modules keep their tokens, since only the names say which collections share a sample.

Storing each name once shrank a variable of 9,546 tasks from 875 to 273 kB. Describing it took 10 to 19 ms before and 11 to 18 ms
after (CPU time, six alternating runs, loaded machine).

Every collection also shared its source's layers, so all were in one group, which each cell saved again. Layers are now borrowed, unless
they hold notebook code or an array with a dimension; `where` and `rolling` wrap their scalars in arrays. That first broke rebasing for a chunked scalar coordinate, which paired only objects that were aliases.

## Figures

My guess was that a figure built twice differs. It does not, apart from its number. A figure that is restored and then changed differed
from one that stayed live, in all of ten probes; now in none.

- Transforms list their parents weakly, uncollected garbage included. Links are now rebuilt from the parents, and every node is saved as
  invalidated. This exposed the overlap of each line's `_x` and `_xy`, whose second pass doubled the time (36–57 to 78–123 ms) until
  lines named those views.
- New artists share marker paths and a list with the library; restored ones have copies. Equal read-only paths are saved as one.
- The image comparison found a wrong result: matplotlib's pickle discards `set_dpi`.

## Lazily filled attributes

Dropping every `cached_property` is unsound: the cached value may be mutated, or outlive a change to its inputs, as after statsmodels'
`remove_data`. Checking by recomputation runs the property again, which is unsafe for user code. So a statsmodels statistic is dropped only
if a deep copy computes the same bytes and nothing else references it. xarray's `groupby`, pandas' windows and matplotlib's triangulations
drop named fields. `summary()` still counts as a mutation, because it adds attributes such as the public `diagn`.

## Limits that were wrong results

| Case | Fix | What remains, and why |
| --- | --- | --- |
| `zip(stations, task_result)` mislabelled data if the task's copy of the set iterated differently | Save the order where it differs from a sorted rebuild; in variables also for frozensets and user objects | Strings under a random hash seed: their order in the identity would rerun every task of every script run |
| A restored numba function called redefined callees; a script's task took later globals | Freeze callees, free variables and module attributes; read a script's constants from numba's IR | The IR references an array, and has no copy |
| A worker ran its own build of a compiled local module | Compare the digest on loading | |
| A missing `@name` of a query | It was always an error. More strings are searched | Capturing all globals would rerun each `tree.query(...)` task after any edit |
| A write in the timestamp tick of an open | Wait out the tick (at most 11 ms); with whole-second timestamps, hash at the open | |
| Abstract sockets and `sendto` in compiled code | Decode and trace them | `sendmsg` keeps its address in memory that the filter cannot read |
| An absolute path that a library wrote to a file | Search the outputs if the library is unaudited | xarray derives one in every task, and a streamed result cannot be searched |

## `ndarray.resize`

It needs an array that owns its memory and has one reference. Copying every restored array would double the peak memory of a restore, and
numpy also refuses an array with a weak reference. So a cell whose code names `resize` gets owning copies, recell drops its references,
and the cell counts as having mutated them.

## Needless executions in the fuzzer

The 32 odd seeds from 20001, which use the libraries, with 10 edits each. Neither run gave a wrong answer.

| First reason given | f7a999a | de3d36f |
| --- | --- | --- |
| A library option | 25 | 10 |
| An alias changed | 6 | 3 |
| A variable, a holder or a class changed | 25 | 26 |
| Needless, of executed cells | 56 of 522 | 39 of 502 |

Most of the gain is from observing options by key, a separate change. I expected more from figures and Dask names; in these seeds they
removed almost nothing. In 13 of the 39, the cell mutates a coordinate's `attrs` or a shared list, and executes to save the other holders.
Most of the other payloads that I compared did differ, in a way that the fuzzer's reference does not describe: a dtype, an `encoding`,
or a dataset that was closed or loaded. Ignoring `close()` was not built, since a restored dataset could then close a file that another uses.
