# A kernel refused a replay under another TMPDIR

**Found by** the review of replays; the independent test of the documented limits reproduced it.

**Trigger.** A cell keeps a temporary path, as after `with TemporaryDirectory() as scratch`, and leaves an object that cannot be saved. The next batch job has another `TMPDIR`.

**Effect.** ReplayError: the cell "gives other values each time".

**Cause.** The replay repeated the base name of the path, but not its directory.

**Fix.** The record has the cell's temporary directory if a value or the output has that path. `tempfile` returns it to the replay. An absent directory
is created, and removed afterwards. Ignoring the prefix in the comparison was not chosen: a generator would then hold another path than the variables.

**Test.** `test_replay_gets_the_temporary_root_of_the_saved_execution` in `tests/notebook/test_kernel_replays.py`.

**Cost.** One search of the cell's pickles, if it called `tempfile`. The replay is still refused if the user cannot write or create that directory.
