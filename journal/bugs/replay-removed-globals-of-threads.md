# Replays and cell boundaries changed the globals of running threads

**Found by** an intermittent CI failure: `known_kernel_refuses_expensive_replay.py --thread` passed whenever its polling thread died first.

**Symptom.** A thread raised an exception or read older values during any replay. Its `count += 1` was also reset between cells.

**Cause.** A replay empties the one namespace that all threads share, and afterwards puts back a snapshot. At a cell boundary, `activate_state` rebinds each
variable to the object that was captured a moment earlier.

**Fix.** The globals that the code of a running thread can reach stay in the namespace during a replay. The replay is refused if it reads another value of one, or
would change one. When the state advances, `activate_state` leaves such globals alone, and the next capture records them.

**Failed attempt.** Keeping them only during the replay, and loading older values over those that it reads. The thread survived but still lost increments.

**Test.** `test_thread_keeps_its_globals_during_replay` and `test_replay_does_not_assign_global_of_thread` in `tests/notebook/test_replays_beside_threads.py`.

**Cost.** On a conflict, `recell run` goes back and a kernel refuses (`tests/known_bugs/scripts/notebook/kernel_refuses_concurrent_replay.py --conflict`).

**Left.** During a replay, a thread still saw that cell's settings, and lacked globals that it looked up by a computed name.
Later changes cover [settings](thread-saw-settings-of-replay.md) and [lookups](replay-hid-globals-from-thread-methods.md).
