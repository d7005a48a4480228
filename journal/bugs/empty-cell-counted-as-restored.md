# The dashboard counted an empty cell as restored

**Found by** the independent test of Jupyter.

**Symptom.** A first run showed one restored cell.

**Cause.** A cell without a reason for executing counted as restored.

**Fix.** An empty cell has the outcome `no code`.

**Test.** `test_empty_cell_does_not_count_as_restored` in `tests/notebook/test_kernel_checkpoints.py`.

**Cost.** That outcome is a new value for programs that read outcomes.
