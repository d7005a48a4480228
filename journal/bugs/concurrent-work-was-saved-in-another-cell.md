# Callbacks, subshells and background writes were saved in the wrong cell

**Found by** the independent test of Jupyter.

**Symptom.** A cell was saved without what its completion callbacks did. A file of an earlier cell's program or thread became the output of an
unrelated cell, which later overwrote newer data. A subshell ended the observation of the running cell.

**Cause.** Pending callbacks were not background work, every write counted as the running cell's, and two threads shared one listener.

**Fix.** A pending callback is a background job. The supervisor knows in which cell each program started, and a write of an earlier one makes the
running cell volatile, as does any write beside an earlier cell's working thread. The kernel offers no subshells.
The globals of jobs are loaded before observation stops: a callback that ran after that raised NameError for a restored variable.

**Test.** `tests/notebook/test_code_outside_cells.py`.

**Cost.** No subshells. A cell is not saved if a process pool of an earlier cell writes files for it.
