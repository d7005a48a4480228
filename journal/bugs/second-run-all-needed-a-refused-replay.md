# A second Run All needed a replay that was refused

**Found by** the independent test of clients.

**Symptom.** A kernel restored a notebook, an input changed, and Run All raised ReplayError in the cell that imports rasterio. With two `ExcelFile` objects,
every Run All failed. With no change, a cell whose tasks wrote files failed on the replay of its own restored execution, which 0.2.0 ran.

**Cause.** A kernel's state keeps every execution. The restored ones stay in the lineages of their libraries, so any import or use of those replays them first.

**Fix.** Before a cell executes again, `jupyter/refused_replays.py` finds the pending executions whose files prevent a replay, and those that need them.
If none of their changes to a library was seen, the cell's own earlier executions are skipped, with a notice. That was already the result of running the cell
after the error. The others are postponed for this one cell, if its earlier executions read no variable and used none of their libraries.

**Test.** `tests/notebook/test_repeated_run_all.py`.

**Cost.** The skipped execution's unseen changes to a library happen once, as in a fresh run, and not twice, as in ipykernel.

**Left.** The error remains after a seen change, if a later restored cell has an unsaved object that depends on the execution, and in another cell that uses the library.
`tests/known_bugs/scripts/bundle/second_run_all_fails_partner.py` now passes its import cell and fails in the next. That cell depends on the state of rasterio that its own first execution
left, so it is not restored again, and its input is absent. Restoring it would assume that a library that cannot be inspected keeps no state.

**Attempts.** None for what remains open. A kernel could roll its lineage back if the restored execution was never replayed, since the process then lacks its changes. But
ipykernel would have both executions, and the cells below would still name the first. The cost is a failed cell and a restart of the kernel.
