# The client's cost per saved block

## Problem

The xarray edit over 40,000 saved blocks is [bound by the client's CPU](edit-latency.md#40000-files). Each block has 3.3 nodes:
itself, the comparison, its sum, and a third of a node of the reduction's tree. It also has two task entries and one file to confirm.

The tree is a tenth of the nodes, and was almost half of the translation. Dask writes it as tuples, `(function, [[key, key], ...])`.
Each was converted to nested `Task` objects and encoded, only to find that an equal operation existed.

## Each change

Translating and planning `(x > t).sum()` over 10,000 saved blocks, without a cluster. CPU time in ms, as the range of six runs,
each the best of seven. The load was 20 to 150, which doubles some runs, so compare the minima. Each row includes those above it.

| Change | Translation | Planning |
| --- | --- | --- |
| None | 178-306 | 57-104 |
| Tree tasks with the same function and nesting share the first one's operation | 97-197 | 60-119 |
| A plain array step skips the general classification | 86-179 | 59-126 |
| Planning builds no list per node, and reads no member from an enum class (70 ns on Python 3.11) | 83-171 | 45-98 |
| Operand keys are built without a comprehension, and a layer without a summary is rejected by name | 70-122 | 43-77 |

In a kernel, the CPU time of all threads for the edited statement over 10,000 files. Five alternating runs or more, at load 50 to 360:

| Change | Seconds |
| --- | --- |
| None | 1.18-1.27 |
| The four above | 0.93-1.01 |
| Pages are hashed by identity, without `id()` and its audit event | 0.92-1.02 |
| A task's consecutive inputs share one segment of a `RefList` | 0.85-0.96 |

The third row was a wrong guess: one sampled profile gave that line a tenth of `compute()`. It stays because it adds no code.
The fourth row's gain is within the noise of the third.

## The whole edit

`python -m benchmarks.archive --members 1000 --years 40 --grid 2 2`, 3 stores and 12 workers, alternately at load 24 to 30,
with every answer checked. Seconds for `recell run`:

| | Wall time | Client CPU time |
| --- | --- | --- |
| Before | 8.71, 8.23, 8.72, 7.91 | 8.79, 8.32, 8.33, 7.93 |
| After (5e5501e) | 7.04, 7.38, 7.15, 6.87 | 7.05, 7.33, 6.92, 6.79 |

The encoded programs are equal byte for byte. Given a threshold that the earlier version had computed over 10,000 files, the
later one reused all 20,134 tasks.

## Two redesigns

A block then cost about 90 µs, down from 125: confirming it 32%, planning and submitting 27%, translating 21%, the passes over the
finished graph 9%, and Dask's building of the tree 9%. No single line was above 5%. The limit with the present guarantees is the `stat`,
the two entries and Dask's own work, estimated at 25 µs, or 1 s for 40,000 blocks.

The edit of 39,960 blocks, with 3 stores and 8 workers and every answer checked. The four versions ran side by side, three times, at load
82 to 89 on 32 cores. CPU seconds; each row includes those above it. An edit of 80 blocks takes 0.07 s and about 3 s.

| Change | Main thread in `compute()` | Building Dask's tree | Whole command |
| --- | --- | --- | --- |
| None | 2.82, 2.68, 2.41 | 0.53, 0.44, 0.36 | 7.48, 7.02, 6.56 |
| Rows are confirmed a column at a time, without an object per task | 2.57, 2.68, 2.38 | 0.49, 0.42, 0.33 | 7.19, 7.36, 6.40 |
| One subtree is planned, and its stages are copied for the others (1534ec1) | 1.60, 1.43, 1.31 | 0.47, 0.46, 0.45 | 6.17, 6.03, 5.66 |
| The collector is paused while Dask builds the tree | 1.55, 1.46, 1.41 | 0.19, 0.20, 0.18 | 6.12, 5.84, 5.22 |

**Columns gained nothing measurable.** I had taken the Python loops for the cost of confirming, but most of it is outside them: checking
the files, and decoding pages and entries. Pages were therefore not stored by column either. The code stays because it confirms a row
once per graph, where an ancestor of all blocks had been confirmed in every window.

**Subtrees** are still walked key by key, since equal shapes are what proves that a copy is right. Two cheaper designs were rejected
without building them. Deriving the keys from the indices assumes how Dask lays out a tree. Fusing a subtree into one operation gives
other tasks than a first run's, which has no summary and cannot tell which blocks are saved.

The planner saved a partial result only below a level of four operands. With 40 years in a tree of 2 by 2, a fifth of the blocks
are below narrower levels, and would not have been repeated. Those levels now count too, which makes 631 tasks instead of 529.

Random analyses of up to three steps over 90 saved blocks checked the copies: 432 graphs were all equal to Dask's results bit for bit.
They also found that a subtree which contains a broadcast mean got other tasks than a whole plan gives, so those are not repeated.
After that, 284 of 288 graphs had the same tasks both ways. The other four had a window of 300 nodes, whose boundaries then fall elsewhere.

**Dask's `lol_tuples`** had a tenth of the profile, and I was about to replace it. Most of that was the collector, which its lists start.

| Other attempts | Result |
| --- | --- |
| Fast paths for aliases, flat lists of keys and the task table | 1.40 and 1.57 s against 1.50 and 1.50 s. Dropped. |
| Windows that double in length: 5 instead of 21, each with two waits for all store nodes | Wall time 10.1, 8.0, 6.2 and 8.7 s against 10.3, 11.6, 7.5 and 8.7 s, at load 80, with equal CPU time. Kept for the fewer round trips; the gain is within the noise. |

## What remains

A block costs about 60 µs on the loaded machine. Of the main thread's time in `compute()`, the walk and the confirmation have 40% each.
Analyses that have no tree over saved blocks alone, or whose steps feed several results, are still planned node by node.

The 1.5 to 2 s of a small edit's computing cell are not its graph. For 80 blocks, the main thread spends 0.07 s in `compute()` whether
the variable has 2,400 blocks or 40,000. The rest is imports, which that cell is the first to need: 0.4 s for xarray, 0.3 s for numpy
and SciPy, 0.2 s for `dask.array`, and 0.4 s for pyplot while the tasks run. `scipy.ndimage` is imported only for a layer that is never
loaded, but `dask.array` needs most of its modules anyway, so that was left.

Through the task API, 41,000 tasks add 0.7 s of client CPU time, and the wait is the cluster's. Nothing was changed there.
