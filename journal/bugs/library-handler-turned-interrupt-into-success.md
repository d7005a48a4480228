# After `import dask_jobqueue`, Ctrl-C waited for all tasks and exited with 0

**Found by** the independent test of the documented contracts.

**Symptom.** An interrupt did not cancel the running cell's tasks. The run waited for them, skipped the remaining cells and reported success.

**Cause.** dask-jobqueue installs a SIGINT handler that calls `sys.exit()`, and the runner takes `SystemExit(0)` for a deliberate end, as papermill
does.

**Fix.** Every SIGINT is recorded before its handler runs ([hidden-interrupt-was-saved.md](hidden-interrupt-was-saved.md)). The record cancels the
tasks and ends the run with 1. Resetting the handler before each cell, as ipykernel does, would have missed an interrupt in the importing cell.

**Test.** `test_interrupt_that_a_library_turns_into_exit_fails_the_run_and_cancels_tasks` in `tests/notebook/test_hidden_faults.py`.

**Cost.** A notebook cannot catch Ctrl-C and carry on under `recell run`.
