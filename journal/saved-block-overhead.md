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

## What remains

A block still costs about 90 µs, down from 125. In one sampled profile, confirming blocks is 32% of that (the files 12%), planning
and submitting windows 27%, translating 21%, the passes over the finished graph 9%, and Dask's building of the tree 9%.
No single line is above 5%.

The limit with the present guarantees is the `stat`, the two entries and Dask's own work, estimated at 25 µs. Approaching it
needs two redesigns, neither of which was built: planning one task's subtree and instantiating it for the others without any node,
and pages stored by column, which could be confirmed without an object per row.
