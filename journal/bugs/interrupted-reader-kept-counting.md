# An interrupted reader of pending Refs was shown as running

**Found by** the independent test in JupyterLab.

**Symptom.** Its status line kept counting, and `recell status` listed it, until the tasks of the producing cell ended.

**Cause.** Its record waits for the producer's, and every cell with an unfinished record counted as running.

**Fix.** A failed cell without unfinished tasks of its own gets its final line at once.

**Test.** `test_interrupted_reader_of_pending_refs_stops_counting` in `tests/notebook/test_code_outside_cells.py`.

**Cost.** None beyond the display: the final line can precede the cell's record.
