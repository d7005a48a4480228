# The loser of a race on a cell kept parts of its own execution

**Found by** the independent tests of histories and of leads, and by the general test below.

**How it showed.**

| Part of the loser's execution | Symptom |
| --- | --- |
| Files with other names | A partitioned Parquet dataset had every row twice, and summed to 60 instead of 30. |
| Removed or replaced files, and log lines | They stayed beside the winner's variables. |
| Printed output | The terminal showed one number, and later cells used another. |
| An entry of another type, or a hard-linked file | "Cannot restore the saved output". With a hard link and a `.csv.gz`, one user lost to their own entry in every run. |
| Cells that ran in Jupyter while its tasks did | The checkpoint had the winner's seed and a label from the loser's. |
| A patch of a library | It stayed, or the winner's patch counted as made. |

**Cause.** Adopting a winner was restoring it, which assumes that the cell has not run here.

**Fix.** `notebook/saving/adoption.py` undoes the loser's new files and log lines, and installs the winner's. If anything else would remain, the loser keeps its
execution as a volatile one. Both outcomes have a notice ([options](../cell-races.md#adopting-completely)).

**Tests.** `tests/notebook/test_race_outcomes.py`, `test_kernel_keeps_a_losing_execution_that_later_cells_have_used`, and
`tests/outputs/regressions/hard_linked_output_fails_every_run.py`.

**A regression.** An independent test showed that a loser removed its own working directory and crashed. It now keeps its execution.
