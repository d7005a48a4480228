# `invalidate` leaves a marker

## Problem

`invalidate` removed the results that it could list from a checkpoint. Each gap in that list had received its own mechanism: the fingerprints of unfinished
calls, trees that workers indexed for dead parents, notes from forked processes, and a wait for running tasks. Three gaps remained: a second variant that also
matches, a task on a disconnected worker, and the tasks of a subprocess. `%%recell force` needs no list, because it discards whatever answers each actual call.

## Options

| Option | Outcome |
| --- | --- |
| Discard every variant of the listed calls | [Tried and undone](bugs/invalidate-misses-other-matching-variant.md). Colleagues lost their results for other files. |
| A generation number in fingerprints | Not built. Per function it has the same effect, and per notebook it ends sharing. |
| A marker that forces the next execution | Chosen. It replaces the four mechanisms above. |

The marker is the cell's own index entry under a second key, which each lookup of that source fetches in its existing request. The listed results are still
discarded at once, so that scripts and other cells stop using them.

A plain forced execution would repeat work in two ordinary cases, so the marker differs from it:

- It carries the force id. An execution that is killed and started again keeps the results of the first attempt.
- For each listed call, `invalidate` indexes the entries that it left. Any other entry of that call is newer, as after a colleague's run, and is kept.

A successful execution removes the marker. Another notebook obeys it only with the same variables and inputs.

Subprocesses learn the force id from a file, whose path is in their environment from the kernel's start. The id itself in the environment would miss a pool
that an earlier cell started, and would keep forcing one that outlives the cell. The file also replaced the shared memory for forks.

## Wrong guesses

- That the marker matters only after a miss. The notebook that had forced the task had also saved a second entry of the cell, and the next run restored it.
  A lookup now discards every match while a marker holds.
- That the client alone could keep newer results, from the cell's task tree. Parent tasks then discarded nested results that a script had recomputed. The promise check
  reported that in both of its runs with `invalidate`. The lists are therefore in the index, where workers and subprocesses find them.
- That the cell's own notebook should have to match its variables too. A variable that cannot be saved, such as a `Popen`, differs in every run.

## What it costs

- The next execution in the cell's own notebook is forced whatever its variables, so it also recomputes calls that were saved for other ones:
  9 tasks instead of 5 after an upstream edit from 4 to 9 items, of which 8 had been saved.
- `invalidate` of 40,000 tasks took 2.35 s, and 1.75 s in 0.3.0 (one run each, on a shared machine).

## An independent test

A forced Dask cell was suspected of recomputing upstream blocks. It recomputes the same ones as in 0.3.0: none of a persisted array, with or without a `Client`,
and all of a lazy one, which are the cell's own tasks. A colleague's run, two concurrent runs, a failed run, `gc` and `export` also gave the results of 0.3.0.

The marker of a cell that catches a task's failure, as for one corrupt file of many, was never removed. Each later change of a variable forced the cell again, and
discarded a colleague's results. Such a marker now loses its notebook after the first execution. It is not removed, because a failed parent may have calls left to make.

## An edited cell

The marker belongs to the cell's source. If the cell was edited first, only the listed results were gone, whereas the deleted mechanisms had also reached unfinished and
forked calls. `invalidate` now also indexes the notebook's sources and the cell's position, under the notebook's name. Once the invalidated source is gone, the new cells
between its unchanged neighbours inherit the marker. If there are none, as after a move, all new cells do. The last of them removes the position when it succeeds.

| Option (the others were not built) | Outcome |
| --- | --- |
| The cell's id, or its index | Many files have no ids, and an insertion or a split changes the index. |
| Every new cell of the notebook | An edit of cell 2 would repeat its tasks because cell 5 was invalidated. |
| Compare with the last checkpoint instead of saving the position | A typing error in the edit commits a checkpoint without the invalidated cell. |
| The position among the sources | Chosen. |

The marker itself stays, so a return to the original source is forced too, under the same id, and keeps what the edit computed.

It costs one index lookup for each executed cell, not timed. An edited direct neighbour is forced too, since it cannot be told from one half of a split. So is the next
new cell if the invalidated one was deleted, and any unsaved source from a front end that sends no cell ids.

## A cell under a new id

A front end that sends an unchanged cell under a new id, without saving, makes the requests of a user who pastes a copy. A copy must draw its own sample, so no
rule can serve both. The original's result stays saved. The manual states this as a limit.
