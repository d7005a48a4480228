# A function of the running cell started a replay in mid-call

**Found by** the independent test of the clients.

**Symptom.** A cell defined and called a function that read a restored connection or lock. If the function had truncated an input of the connection's cell,
a kernel refused the replay and the file stayed empty. In a pool, the replay ran on a worker thread: other threads raised NameError, an assignment of the
main thread was lost, and the SQLite connection belonged to the wrong thread.

**Cause.** The prediction of a cell's reads skipped function bodies, so the replay began at the first read, in whichever thread made it.

**Fix.** `predict_nested_reads` follows the functions, classes and lambdas that the cell's statements can reach, so their globals load before the cell.
A replay never starts outside the cell's thread.

**Test.** `test_replay_precedes_function_of_running_cell`, `test_pool_function_uses_restored_lock` and `test_replay_does_not_start_in_another_thread` in
`tests/notebook/test_replays_beside_threads.py`.

**Cost.** The globals of a function that is named but never called are loaded, or replayed, too. If another thread makes an unpredicted read,
`recell run` goes back and a kernel refuses (`tests/known_bugs/scripts/notebook/kernel_refuses_concurrent_replay.py --lookup`).

**Left.** A read by a computed name, or only in the argument of a magic, still replays in mid-cell.

**Attempts.** None is recorded for what remains open.
