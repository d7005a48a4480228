# Adjacent equal cells shared one sample without cell ids

**Found by** the independent test of the clients.

**Symptom.** In an interactive front end without ids, the second of two equal cells printed the first one's random bytes.

**Cause.** An immediate repetition counted as a rerun. The requests of the two cases are identical.

**Fix.** It counts as another cell, as every later repetition did, unless it is forced or the saved notebook has exactly one such cell.

**Test.** `test_front_end_without_ids_gets_two_results_for_adjacent_cells` in `tests/notebook/test_equal_cells.py`.

**Cost.** Without ids and a saved file, an immediate rerun executes, as in ipykernel. Its tasks are reused. `test_force_replaces_the_saved_result` now sends an id for its reruns.
