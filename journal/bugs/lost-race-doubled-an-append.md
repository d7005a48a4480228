# The loser of a race appended a line from its discarded value

**Found by** the independent test of cells.

**Symptom.** Two users ran a cell that draws a 12 MB unseeded sample, followed by `!echo {sample.mean()} >> results.txt`. One user's file got
two different lines from one run.

**Cause.** `recell run` uploaded large values while later cells ran, and so learned late that it had lost the race. It waited only before a cell
whose syntax tree named the value, which misses `!command {name}`, `%time` and `eval`. The cell that had used the losing value was then executed
again, and its append was not undone.

**Fix.** Background saves are deleted. A cell is stored, and its race decided, before the next one starts. Undoing the append was not tried: it
would leave every effect that cannot be undone.

**Test.** `test_loser_of_a_race_appends_only_the_winners_value` in `tests/notebook/test_large_cell_saves.py`.

**Cost.** The upload of a quick cell's values of 4 MiB or more blocks the next cell. Not measured.
