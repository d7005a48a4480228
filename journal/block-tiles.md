# Reducing neighbouring saved blocks in one task

## Problem

A reduction made a task of each 1 MiB of saved blocks, so that it could run at their holder. In [a group's day](group-day.md), the store
nodes' CPU time per task saturated the cluster. Larger tasks are the remedy, but the blocks of a group have different holders, and
downloading one costs a store node more than a task does. A task's identity must not depend on where its inputs are.

## Options

| Design | Which blocks share a task | When they are downloaded |
| --- | --- | --- |
| `blocks` (before d6f367b) | The first subtree of Dask's tree with 1 MiB | Never for large blocks; otherwise as `subtrees` |
| `subtrees` | The first with 7 MiB | For each new alignment, because Dask counts its tree from the start of the selection |
| `tiles` (chosen) | An aligned box of the saved layer, with up to 32 MiB or 64 blocks | By the first reduction. Routing then finds the whole tile in that worker's cache. |

A tile that cuts Dask's tree returns several partial results as one tuple, and the next task continues the tree. Summing them in the
tile's task would be cheaper, but would round differently from Dask. Grouping by holder was rejected without building it: the
fingerprints would depend on placement.

The losing designs are two constants of the planner, which the benchmark sets.

## Measurements

`python -m benchmarks.block_tiles blocks subtrees tiles`, three times over, with 4 stores and 12 workers on 32 cores at load 25 to 50.
Every answer equalled that of Dask's threads bit for bit. Each figure is the mean of four edits that start at different members, except
the first reduction's. The stores' time includes their idle work. The weighted series showed that a reduction within blocks still had
a task per block, so those are now grouped too; nothing was tuned to the members' means.

1,280 blocks of 0.5 MB:

| Analysis | Design | Tasks | Wall time, s | Stores' CPU time, s | Workers' CPU time, s |
| --- | --- | --- | --- | --- | --- |
| First reduction | `blocks` | 326 | 0.79, 0.62, 0.65 | 1.36, 1.30, 1.20 | 3.66, 3.64, 3.39 |
| | `subtrees` | 82 | 0.68, 0.68, 0.66 | 1.22, 1.25, 1.20 | 3.50, 3.34, 3.33 |
| | `tiles` | 21 | 0.63, 0.60, 0.67 | 1.19, 1.35, 1.21 | 3.05, 3.89, 3.29 |
| Count above a threshold | `blocks` | 310 | 0.46, 0.49, 0.48 | 0.74, 0.68, 0.65 | 2.51, 2.34, 2.29 |
| | `subtrees` | 77 | 0.49, 0.42, 0.42 | 0.55, 0.56, 0.52 | 2.02, 2.12, 2.02 |
| | `tiles` | 40 | 0.39, 0.39, 0.38 | 0.32, 0.33, 0.33 | 1.61, 1.80, 1.59 |
| Masked mean of each member | `blocks` | 336 | 0.56, 0.59, 0.59 | 0.89, 0.91, 0.93 | 3.77, 3.81, 3.86 |
| | `subtrees` | 122 | 0.60, 0.55, 0.54 | 0.74, 0.81, 0.77 | 3.92, 3.76, 3.93 |
| | `tiles` | 183 | 0.52, 0.48, 0.59 | 0.70, 0.72, 0.76 | 2.99, 3.44, 3.78 |
| Weighted time series | `blocks` | 1,220 | 0.79, 0.68, 0.66 | 0.90, 0.81, 0.81 | 3.41, 2.99, 3.13 |
| | `subtrees` | 1,220 | 0.73, 0.69, 0.72 | 0.90, 0.85, 0.91 | 3.39, 3.14, 3.49 |
| | `tiles` | 20 | 0.45, 0.43, 0.43 | 0.43, 0.43, 0.43 | 1.53, 1.54, 1.46 |

640 blocks of 2.2 MB (`--members 16 --megabytes 2.2`):

| Analysis | Design | Tasks | Wall time, s | Stores' CPU time, s | Workers' CPU time, s |
| --- | --- | --- | --- | --- | --- |
| First reduction | `blocks` | 651 | 0.50, 0.61, 0.56 | 0.93, 1.00, 0.94 | 3.52, 3.51, 3.37 |
| | `subtrees` | 163 | 1.01, 1.06, 1.14 | 2.62, 2.30, 2.33 | 4.47, 4.19, 4.12 |
| | `tiles` | 91 | 1.01, 0.98, 0.63 | 2.53, 1.85, 2.64 | 4.15, 3.32, 3.62 |
| Count above a threshold | `blocks` | 581 | 0.45, 0.55, 0.42 | 0.80, 0.86, 0.69 | 3.12, 3.23, 2.79 |
| | `subtrees` | 147 | 0.43, 0.52, 0.41 | 0.82, 0.68, 0.70 | 2.48, 2.28, 2.32 |
| | `tiles` | 90 | 0.42, 0.29, 0.26 | 0.48, 0.29, 0.42 | 1.97, 1.35, 1.89 |
| Masked mean of each member | `blocks` | 594 | 0.75, 0.75, 0.67 | 1.24, 1.21, 1.14 | 6.62, 6.22, 5.73 |
| | `subtrees` | 160 | 0.59, 0.57, 0.55 | 1.09, 0.86, 1.01 | 5.19, 4.03, 5.66 |
| | `tiles` | 160 | 0.65, 0.52, 0.59 | 0.87, 0.58, 0.95 | 5.13, 4.43, 5.88 |
| Weighted time series | `blocks` | 580 | 0.57, 0.59, 0.49 | 0.80, 0.70, 0.76 | 3.71, 3.43, 3.73 |
| | `subtrees` | 580 | 0.59, 0.52, 0.40 | 0.69, 0.58, 0.68 | 3.60, 2.90, 3.23 |
| | `tiles` | 75 | 0.51, 0.34, 0.33 | 0.83, 0.52, 0.75 | 2.54, 1.72, 2.41 |

Tiles halve the stores' time for the count, with a seventh of the tasks. `subtrees` has a quarter of the tasks, but gains a fifth at best.

## The price

Blocks of 1 to 16 MiB used to stay where they were made. The first reduction now moves most of them, which takes it about twice as
long, and the caches hold a second copy until the first is evicted. An analysis that reduces its blocks only once is therefore slower.
By the stores' time, the move is repaid after about four edits.

On 43 machines at 5b8a27d, the archive's edit had 311 tasks instead of 2,435, and its computing cell took 1.02 to 1.10 s. Other changes
and other machines separate that from the earlier 1.5 to 2.1 s. In the first run, one store node mostly sent data during the last 3 s,
so I estimate 2 to 3 s of its 35.6 s for the move. I had predicted 1 s.

Sending a tile's producers to one worker would avoid the move. It was not built: they follow the task that opened their file, whose
worker has it in the page cache, and no tile is known when the files are opened.
