# Two runs that raced on a cell with different reads each kept their result

**Found by** the independent test of the cluster under faults.

**Symptom.** When one run's publish was delayed by 2 s, the two runs printed different values.

**Cause.** The executions had different keys. The one with the later read set finished its check before the other published, and the other never
checked later read sets afterwards.

**Fix.** After publishing, a kernel also checks later read sets. The first verdict published about the later entry, by its owner or by the rival,
decides, and a loser with precedence withdraws its entry. One claim key per cell was rejected: a claim that precedes its entry cannot be told from one
whose entry was invalidated.

**Attempt for the third run, undone.** A lookup that matched several read sets published a verdict too, and followed the first. That passed
`test_lookup_during_a_race_restores_only_the_winner`. In another order it still gave two results: the lookup saw only the later entry, before its verdict,
and the earlier one then won. Closing that needs a write on every hit of a cell with several read sets.

**Test.** `tests/notebook/test_cell_races.py`, and `tests/notebook/regressions/racing_cells_keep_two_results.py`.

**Cost.** One more index lookup per saved cell, and one more publish if its read set is not the first. A third run can restore the loser's entry
before it is withdrawn, or if the loser dies first (`test_lookup_during_a_race_restores_only_the_winner`, expected to fail).
