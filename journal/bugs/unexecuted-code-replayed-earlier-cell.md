# Code that never executed replayed an earlier cell

**Found by** the independent test of replays. It was a regression.

**Symptom.** An edited cell defined a class with an uncalled method that named a restored connection. The connection's slow cell was replayed, and a refusal
of that replay failed the edited cell.

**Cause.** Every global that the cell's functions could reach was loaded before the cell, at any cost.

**Fix.** `predict_nested_reads` separates the reads in branches, after an early return, and in methods or decorated functions that the cell does not name.
For those, only plans of cheap cells are replayed in advance. For any nested read, a refusal is raised only when the read occurs.

**Test.** `test_unexecuted_code_replays_no_expensive_cell`, `test_refused_replay_for_unexecuted_code_is_ignored` and
`test_refusal_is_deferred_until_function_reads_variable` in `tests/notebook/test_replays_beside_threads.py`.

**Left.** If such a read does occur and its cell is expensive, the replay starts in mid-cell. A kernel refuses it from another thread.
The truncation of a replayed cell's input was [fixed later](conditional-read-left-input-truncated.md). A function that the cell names but never calls still causes a replay.

**Status of the open case.** `test_named_but_uncalled_function_replays_no_expensive_cell` is expected to fail. Whether a named function will be called
is unknown before the cell runs. No attempt is recorded.

**Cost.** The replays in mid-cell that are described above.
