# One `--from-cell` run bound a notebook to an import

**Found by** the independent test of bundles.

**Trigger.** A partner continued an imported checkpoint once from an own notebook.

**Effect.** Later plain runs printed the author's sample instead of the partner's.

**Cause.** A notebook without a namespace inherited that of its last run.

**Fix.** It inherits that of the last import or plain run of its name. If every run is a continuation, it keeps the import, because the
inputs may be absent.

**Test.** `tests/bundle/regressions/from_cell_moves_own_notebook_into_import.py`.

**Cost.** A plain run after a continuation no longer reuses the import's results, and executes the cells that it has not saved itself.
