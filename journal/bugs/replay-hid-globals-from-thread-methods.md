# A replay hid globals from a thread's methods, or was refused for its variables

**Found by** the independent test of replays.

**Symptom.** A thread raised NameError in a method that it entered during a replay. A kernel refused a replay that only assigned a variable of a thread.

**Cause.** The search for a thread's globals skipped classes. The replay bound its variables in the dictionary that threads share.

**Fix.** The search includes the members of the notebook's classes, and a thread's lookups give the present value of every loaded variable. If only the top-level code of
the replayed cell uses a conflicting variable, and assigns it first, the replay binds it in `Namespace.private_values`.

**Test.** `test_method_of_thread_keeps_its_globals`, `test_replay_does_not_undo_assignment_of_thread` and `test_replay_does_not_assign_global_of_thread`
in `tests/notebook/test_replays_beside_threads.py`. The last two expected a refusal before.

**Left.** The refusal remains if the cell read an earlier value, or names the variable in a function (`tests/known_bugs/scripts/notebook/kernel_refuses_concurrent_replay.py --read`).

**Cost.** The search before a replay also covers the notebook's classes, so more variables can conflict; not measured.

**Attempts.** None is recorded for what remains open.
