# Expensive cells lost writes to an option's list and to a replaced stream

**Found by** the independent test of the known limits.

**Trigger.** A cell of over 1 s put a variable's list into `dask.config`, or printed after `sys.stdout = io.StringIO()`.

**Effect.** A later cell saw the list or the text of an earlier run.

**Cause.** Both kinds of sharing were considered only for cheap cells.

**Fix.** A variable that an option or a replaced stream holds is replayed whatever its cell cost, and an expensive cell under a replaced
stream counts as changing the interpreter.

**Test.** The two `expensive_cell_*` cases in `tests/reruns/cases/settings.toml`.

**Cost.** Such expensive cells are replayed for later cells that execute.
