# A kernel refused a cheap replay beside a thread or under a mock

**Found by** the review of replays; the independent test of the documented limits reproduced it.

**Trigger.** A restored cell left an object that cannot be saved. A new cell needs it while a thread is busy, if the restored cell wrote a file,
or by a computed name inside `mock.patch`.

**Effect.** ReplayError, where ipykernel works.

**Cause.** The replay began only at the read. By then staging would discard the thread's writes, and the replay would call the mock.

**Fix.** Before user code calls `Thread.start`, and before `mock.patch` is entered, a kernel replays the cheap cells whose objects it lacks.

**Test.** `test_cheap_cell_is_replayed_before_a_thread_starts` and `test_cheap_cell_is_replayed_before_a_mock_is_installed` in
`tests/notebook/test_kernel_replays.py`. The two tests of the refusals now use an expensive cell.

**Cost.** Those replays may be needless. Each takes under 1 s, and occurs once in a kernel.

**Left.** The refusal remains for an expensive cell, beside a program or a call in a pool, and after a plain assignment to a library's function.
It also remains when a new cell changes the library of a cell that took over 10 s (`known_kernel_refuses_replay_after_library_change.py`).
A kernel learns of that change only once it is made, and cannot undo it, so the only remedy is to replay every long cell before any use of its library.
