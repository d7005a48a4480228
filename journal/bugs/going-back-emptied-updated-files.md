# A run that went back to an earlier cell emptied a file that the cells above had updated

**Found by** the independent test of the clients.

**Trigger.** A cell opens a report or a log, and later cells write to it through the handle, append to it or have tasks append. Further down, a replay
is refused.

**Effect.** The file was reset to its first version, and the run exited with 0.

**Cause.** Going back installs the effects of the remaining cells again, and updates in place were no effects.

**Fix.** After a cell that updated a file in place, each output of earlier cells that has changed is saved as its effect. So is an updated file in a
tree that an earlier cell removed. Log files keep their present content, so the lines of cells that execute again appear twice.

**Test.** `test_run_that_goes_back_keeps_the_updates_of_earlier_cells` in `tests/notebook/test_replay_isolation.py`.

**Cost.** Such a cell checks all earlier outputs, and stores the updated ones.
