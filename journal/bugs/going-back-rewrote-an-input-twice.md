# A run that went back to an earlier cell converted a user's file twice (fixed in part)

**Found by** the independent test of the clients.

**Trigger.** A restored cell read a file and left a generator. A new cell rewrites, moves or deletes that file, and the generator is then used.

**Effect.** Both cells executed on the changed file, which was converted again. The run exited with 0.

**Cause.** Going back undoes only the cells' own appends.

**Fix.** The run fails with the file's path instead, and discards the saved cell, so that the next run needs no replay. The old content is in no
store, and keeping it would mean copying every file before a cell overwrites it. A task's append is still repeated, with a notice.

**Test.** `test_run_does_not_go_back_to_an_input_that_it_has_replaced` in `tests/notebook/test_replay_isolation.py`.
`cells/restart_rewrites_user_file_twice.py`, which expects the run to succeed, stays open.
