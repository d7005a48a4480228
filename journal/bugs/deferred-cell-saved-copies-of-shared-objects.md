# A cell that returned before its tasks saved values that a thread could change

**Found by** the independent test of Jupyter, from the code.

**Symptom.** The kernel's checkpoint had a copy of a variable that a running thread held, taken at an arbitrary moment. No wrong result of a later
cell was shown.

**Cause.** When the tasks had finished, every group with an error was serialized again, also one that was left unsaved on purpose.

**Fix.** Groups that share memory or objects with a library or with background work keep their error.

Nothing waits for them either: such a cell, or one with a pending callback on its own variable, did not return until its tasks had finished.

**Test.** `test_cell_that_awaits_its_tasks_saves_no_value_that_a_thread_can_change` in `tests/notebook/test_code_outside_cells.py`.

**Cost.** Those variables stay unsaved, so a later use after a restore needs a replay of their cell.
