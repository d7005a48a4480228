# A kernel refused a cheap replay beside a thread or under a mock

**Found by** the review of replays; the independent test of the documented limits reproduced it.

**Trigger.** A restored cell left an object that cannot be saved. A new cell needs it while a thread is busy, if the restored cell wrote a file,
or by a computed name inside `mock.patch`.

**Effect.** ReplayError, where ipykernel works.

**Cause.** The replay began only at the read. By then staging would discard the thread's writes, and the replay would call the mock.

**Failed attempt.** A kernel replayed the cheap cells whose objects it lacked inside `Thread.start` and on entering `mock.patch`. That is the middle of a cell:
the replay waited forever for a file lock of the running cell, and a pool's threads read older globals (a sum of 168 for 200). The independent test of the
clients found both. A clear refusal is less harmful, so the change is undone. Before a cell begins, only a guess from names could tell that it starts a thread.

**Test.** `test_thread_start_replays_nothing` in `tests/notebook/test_replays_beside_threads.py`. The refusals are
`tests/known_bugs/scripts/notebook/kernel_refuses_replay_beside_thread.py` with `--program` and `--pool`.

**Left.** [Threads](replay-staged-writes-of-concurrent-work.md) and [mocks](replay-refused-under-mock-patch.md) were fixed later. The refusal remains beside the running cell's program or call in a pool.
It also remains when a new cell changes the library of a cell that took over 10 s (`tests/known_bugs/scripts/notebook/kernel_refuses_replay_after_library_change.py`).
A kernel learns of that change only once it is made, and cannot undo it, so the only remedy is to replay every long cell before any use of its library.

**Cost.** The attempt was undone and costs nothing, and the remaining refusals have no fix yet.
