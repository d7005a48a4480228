# `verify` accepted an outdated file whose guard was in an earlier cell

**Found by** the independent test of the operator's tools.

**Symptom.** One cell set `is_cached = os.path.exists(path)`, and the next wrote the file unless it was set. After an edit
of the file's source, `verify` exited with 0.

**Cause.** A file was guarded only if the cell that wrote it had itself found it absent.

**Fix.** The observations of the cells from which the writer's variables derive count too. `verify` hides the file at the
test, keeps the fresh variables until a cell writes it, and compares it there.

**Test.** `test_intermediate_whose_guard_is_in_an_earlier_cell_is_computed_again`.

**Cost.** A run that executes a cell loads the observations of the previous run's writers' upstream cells.
