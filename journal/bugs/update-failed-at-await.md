# `%recell update` failed at a cell with `await`

**Found by** the independent test of Jupyter.

**Symptom.** The kernel lost the variables of that cell and of all later ones.

**Cause.** The magic ran cells synchronously inside the running event loop.

**Fix.** The kernel runs the commands after the shell has collected them, and awaits each cell as it does one from the front end.

**Test.** `test_update_awaits_cells_and_precedes_the_next_command` in `tests/notebook/test_kernel_checkpoints.py`.

**Cost.** None is recorded.
