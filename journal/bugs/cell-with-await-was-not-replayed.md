# A cell with a top-level await could not be replayed

**Found by** the independent test of the clients.

**Symptom.** A kernel raised ReplayError for a SyntaxError, and `recell run` went back.

**Cause.** `evaluate_source` compiled without top-level `await`.

**Fix.** Such a cell is replayed in a private event loop, because the kernel's loop is running and cannot be entered again.

**Test.** `test_cell_with_await_is_replayed` and `test_replay_leaves_no_object_of_closed_loop` in `tests/notebook/test_replays_beside_threads.py`.

**Left.** An object that keeps the private loop would be unusable, so that replay is still refused (`tests/known_bugs/scripts/notebook/kernel_refuses_concurrent_replay.py --loop`).

**Cost.** Each such replay creates an event loop; not measured.

**Attempts.** None is recorded for what remains open.
