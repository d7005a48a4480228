# What the tasks of a returned cell printed was saved in the next cell

**Found by** the independent test of Jupyter.

**Symptom.** After a threshold edit, `recell run` printed the lines of the old threshold under an unrelated cell.

**Cause.** Each cell printed the output of all tasks that had finished.

**Fix.** The output of a cell that has returned is withheld, then shown under that cell and saved with it.

**Test.** `test_late_output_of_tasks_belongs_to_the_cell_that_submitted_them` in `tests/notebook/test_code_outside_cells.py`.

**Cost.** Such output appears when all of the cell's tasks have finished. Its warnings pass the filters that the cell left.
