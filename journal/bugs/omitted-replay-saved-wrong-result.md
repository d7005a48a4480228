# A result was saved after an omitted replay

**Found by** the independent test of the fix for [a second Run All](second-run-all-needed-a-refused-replay.md).

**Symptom.** A kernel restored a cell that inserts a file's value into DuckDB, the file changed, and the insert was never replayed. `recell run` on the
original file then restored the sum of an empty table. A colleague's kernel, which had executed both inserts, restored a sum without the first.

**Cause.** A refused or skipped replay counts as done, so that the kernel can continue. Later cells were saved under a lineage that contains it.
The refusal did so already; the fix for a second Run All added the skip.

**Fix.** `Replayer` keeps the library versions whose replay was refused, skipped or postponed. An execution that depends on one of those lineages is volatile.

**Test.** `test_result_after_an_omitted_replay_is_not_shared` in `tests/notebook/test_repeated_run_all.py`.

**Cost.** After a refused or skipped replay, the process saves no cell that depends on those lineages. A postponed replay affects only the running cell.

**Left.** The kernel that omitted the replay still lacks its changes, after an error or a notice. A replay that lacks an imported input, and is in no
`state of` lineage, is still assumed to have changed nothing, with a notice, and later cells are saved.

**Status of the open cases.** `test_repeated_cell_keeps_the_change_of_its_restored_execution` and
`test_continuation_keeps_the_change_of_a_cell_whose_input_is_absent` are expected to fail. Neither replay has its input. Failing instead would also
stop every such cell that changed nothing. No attempt is recorded.
