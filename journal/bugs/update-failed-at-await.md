# `%recell update` failed at a cell with `await`

**Found by** the independent test of Jupyter.

**Symptom.** The kernel lost the variables of that cell and of all later ones. A comment after a `%recell` command gave a traceback, and the dashboard
counted an empty cell as restored.

**Cause.** The magic ran cells synchronously inside the running event loop, and split its comment into words. A cell without a reason for executing
counted as restored.

**Fix.** The kernel runs the commands after the shell has collected them, and awaits each cell as it does one from the front end. Comments are
dropped, and an empty cell has the outcome `no code`.

**Test.** `test_update_awaits_cells_and_precedes_the_next_command` and `test_empty_cell_does_not_count_as_restored` in
`tests/notebook/test_kernel_checkpoints.py`.

**Cost.** An empty cell has the new outcome `no code`, and no longer counts as restored.
