# A replay deleted the outputs of later cells

**Found by** the independent test of cells.

**Symptom.** A replayed cell that recreates `output/` really emptied it, if it also created a symbolic link or submitted tasks.

**Cause.** A call could end staging unless a later cell had written to the replayed cell's paths, and that test checked containment in one direction
only.

**Fix.** No call ends the staging of a replay, and containment is tested in both directions. The files of a replay's tasks are still installed again
if no later cell changed them.

**Test.** `test_replay_that_clears_a_directory_keeps_later_outputs` in `tests/notebook/test_replay_isolation.py`.

**Cost.** A cell that creates links, or writes files and then submits tasks, executes instead of being replayed. Not measured.
