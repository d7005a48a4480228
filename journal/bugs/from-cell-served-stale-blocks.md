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
