# A parent conflicted with its own nested outputs

**Found by.** The independent test of the core.

**Symptom.** A parent that had nested tasks write the absent outputs returned that none was absent.

**Cause.** The client took the nested files for another process's change, and returned the value of a second execution.

**Fix.** A parent is volatile if its nested tasks changed a path that it or they had examined, so its first value is returned.

**Test.** `test_parent_returns_the_outputs_that_it_found_absent` in `tests/outputs/test_unstaged_changes.py`.

**Cost.** The second execution, with that of the cell, moves to the next run.
