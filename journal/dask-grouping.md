# Saving less of a Dask graph

## Problem

Nine of twenty graphs were slower than in dask.distributed. CPU time per process showed why: saving and fetching a result
costs the stores and workers about 20 ms per MB, several times what most array steps cost. So the planner must save less.

## Changes

Single runs before and after each change, with 3 stores and 12 workers on a machine at load 15 to 35.

| Change | Workload | Stored per copy | Tasks | Wall time |
| --- | --- | --- | --- | --- |
| A user function that is a formula is a cheap step | `function_chain` | 618 to 5 MiB | 154 to 37 | 2.74 to 0.35 s |
| A matrix product is a library step, so its input is read once | `matrix_product` | 12 MiB | 109 to 37 | 0.50 to 0.37 s |
| A slice that is only sliced again no longer counts as a task | `day_of_year` | 185 to 10 MiB | 55 to 19 | 5.3 to 2.7 s |
| Tasks that slice one block are merged | `rolling` | 160 to 2 MiB | 162 to 18 | 1.45 to 1.0 s |
| Short ones always are, level by level | Loading a monthly anomaly | 338 to 187 MiB | 1,124 to 48 | 3.5 to 3.0 s |
| Broadcast blocks are saved many to a task, and a part costs 0.5 ms instead of 0.1 | Day-of-year anomaly of 60 yearly files | 54 to 2 MiB | 90 to 66 | 19 (under a profiler) to 3.4 s |
| A partition's size follows from its operands | `dataframe_csv` | | 73 to 25 | No change; CPU time 2.9 to 1.6 s |
| A text file is read by its function's task | `bag` | | 77 to 53 | 0.79 to 0.59 s |

A formula is recognized from its bytecode, not from its duration, so every user gets the same tasks. `saved_chain` was added
to the benchmark to keep measuring functions that are not formulas.

The 60-year anomaly was the worst case. No single day of the climatology was worth a task, so each of 60 tasks recomputed
all 365 days from 10,950 saved slices.

## Planning

CPU time of the client before the first task:

| Change | 20,259 nodes | 151,817 nodes |
| --- | --- | --- |
| Before | 506 ms | |
| One visit per key, and shared sets of task roots (with a faster encoder, about 25 ms) | 321 ms | 2.9 s |
| Slices are not encoded one by one; nodes are Structs; fewer passes | 282 ms | 1.9 s |

The profile is now flat. In the monthly anomaly's edit, `compute` took 0.97 s under load: 0.18 s translating, 0.23 s planning
and submitting, 0.51 s waiting for two levels of tasks and 0.03 s assembling. The tasks use 2.2 s of CPU time, 0.18 s for
each of 12 workers; a quarter of it opens netCDF files. xarray's opening and graph building took no longer with a recell
session than without one.

## Failed or rejected

- **Merging for small blocks.** It joined 11 tasks to avoid saving 259 KB, and slowed the edit. Blocks under 1 MiB get no allowance.
- **Passing a saved block's consumers on to its inputs** was a bug in the first version. It merged 20 tasks of the filtered
  anomaly, whose edit took 3.0 and 3.3 s on an idle machine instead of 2.7. With a cheaper filter on the loaded machine, `compute`
  took 1.7 to 1.8 s before merging existed, 2.1 s with the bug and 1.6 to 1.7 s after the fix.
- **Rechunking straight from the files.** Not built: each output block would open every file. By the cost model that about
  breaks even at 36 files and loses beyond, and compressed files would be decoded once per output block.
- **Keying a function on the saved slices that it concatenates**, instead of on their digest. Not built: it saves about 0.3 s
  of `rechunk`, but a costly function would rerun whenever the planner splits differently.
