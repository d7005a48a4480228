# `%%recell force` kept the saved tasks of an edited or volatile cell

**Found by** the independent tests of Jupyter and of storage.

**Symptom.** The forced cell executed, and reused the stale results of its tasks.

**Cause.** Only the tasks of a matching saved execution were discarded.

**Fix.** Before the lookup of each call of a forced cell, the result that would answer it is discarded, with those of its nested tasks. Dask summaries
are replaced instead of used. The tasks of the last volatile execution are discarded too.

**Test.** `tests/notebook/test_forced_cells.py`.

**Cost.** Each batch of a forced cell is checked twice. A volatile task has no entry, so in an edited cell its nested tasks are discarded only when
the cell is forced a second time.
