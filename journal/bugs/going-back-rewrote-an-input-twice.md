# A run that went back to an earlier cell converted a user's file twice

**Found by** the independent test of the clients.

**Trigger.** A restored cell read a file and left a generator. A new cell rewrites, moves or deletes that file, and the generator is
then used.

**Effect.** Both cells executed on the changed file, which was converted again. The run exited with 0.

**Cause.** Going back undid only the cells' own appends.

**Fix.** A first fix made the run fail with the file's path. Now the file is [rolled back](going-back-kept-discarded-files.md), and the
run fails only if the content exceeds the limits in `docs/reruns.md`.

**Test.** `test_run_that_goes_back_restores_an_input_that_it_has_replaced` in `tests/notebook/test_replay_isolation.py`, and
`tests/notebook/test_file_rollback.py`.

**Cost.** The previous content of a replaced input is captured, and a run fails if it was too large; not measured here.
