# `--from-cell` gave later cells the checkpoint's old blocks

**Found by** the independent test of the operator's tools.

**Symptom.** A file that cell 3's block function reads changes. Under `--from-cell 3` or `%recell restore NAME 2`, cells 3 and 4 execute, no task
does, and cell 4 prints the old mean.

**Cause.** The continuation installed the checkpoint as the binding of the process. Every array that was created or loaded afterwards took the
checkpoint's summaries, whose rows are not compared with the present inputs.

**Fix.** The binding is a field of each adopted cell's `Origin`, and is active only while that cell's groups are loaded or the cell is replayed.
An array that a later cell derives has segments of both kinds. Its manifest lists the bound ones, so they are bound again when that cell is restored.

A segment with a bound ancestor may use only the checkpoint's summary, with the present settings, and each row must agree with both the checkpoint
and the present inputs. Two simpler rules were rejected without building them. The shared summary may come from a plain run on newer data, which
would contradict the ancestor. With no summary, a partner without inputs would lose the saved blocks of an unedited cell from N on.

**Test.** `tests/dask_integration/regressions/from_cell_serves_stale_blocks.py`.

**Cost.** A bound array that a later cell passes to a task is pickled with its loaded layers, as one from `load_checkpoint` is.

## Found by the independent test of this fix

**A regression.** An unedited later cell, such as `shifted = smoothed + 1`, is restored from the plain run, whose manifest marks nothing. Its array read the present
store while `smoothed` gave the old blocks. Now a segment of such a cell is bound if a continued variable that the cell read has it too
(`notebook/variables/continued_values.py`). Executing those cells instead was rejected: at a partner they may need absent inputs. Test: `from_cell_unbinds_array_of_restored_cell.py`.

**Open.** If a later cell builds the very expression of a continued array, both have the same Dask names, and a graph with both keeps one
(`from_cell_gives_new_array_old_blocks.py`). Dask merges the layers before recell sees them. Neither of two fixes was built. Renaming the continued layers, as
`load_checkpoint` does, would put the new names into the saved layers of every derived variable. Salting Dask's tokens changes the seeds of `set_index` and what `tokenize` returns to users.
