# Native code truncated an input before its replay

**Found by** the independent test of replays.

**Symptom.** Jupyter refused the replay, and the file stayed empty.

**Cause.** [`InputGuard`](conditional-read-left-input-truncated.md) sees only the Python calls of the cell's thread.

**Fix.** The supervisor copies such an input before it is replaced or removed. The replay gets the copy in its staging area if the digest matches. After a refusal, as for a cell with tasks, a notice names the copy.

**Test.** `test_replay_reads_copy_of_input_that_native_code_replaced` and the next test in `tests/notebook/test_replays_beside_threads.py`.

**Cost.** One note per input of a pending conditional replay when a cell starts, and one copy per replaced input.
