# A thread that only read a variable prevented the replay of its cell

**Found by** the independent test of replays. The refusal was a regression.

**Symptom.** One cell created a dictionary and a connection. While a thread used the dictionary, a kernel refused to rebuild the connection. If the variable
was a number, the replay ran, but the thread saw its intermediate values or lost its own assignment.

**Cause.** The replay rebinds its variables in the namespace that threads share, so `_find_conflicts` refused every mutable value.

**Fix.** During such a replay the namespace stays observed, and the lookups of those threads give their own objects (`Namespace.thread_values`). An
assignment after `global` cannot be intercepted, so the replay is refused if the thread's code assigns one of the cell's variables.

**Test.** `test_thread_keeps_objects_that_replay_rebinds` and `test_replay_does_not_undo_assignment_of_thread` in
`tests/notebook/test_replays_beside_threads.py`.

**Cost.** Global lookups are slower during that replay. For an assignment, `recell run` goes back and a kernel refuses
(`tests/notebook/regressions/replay_changes_result_of_thread.py --assignment`).

The globals of a method that is not on the thread's stack needed [a later fix](replay-hid-globals-from-thread-methods.md).
