# A refused replay left its input truncated

**Found by** the independent test of replays.

**Symptom.** A branch of a function opened a file for writing, then read a generator of an expensive cell that had read that file. The file stayed empty.

**Cause.** An expensive cell is not replayed in advance for a branch. At the read, its input had changed.

**Fix.** `InputGuard` replays the cell just before the running cell opens that input for writing, renames it or removes it.

**Test.** `test_replay_precedes_rewrite_of_its_input[both]` in `tests/notebook/test_replays_beside_threads.py`.

**Cost.** That replay is needless if the branch is never taken.

Native writes have [their own fix](native-truncation-preceded-replay.md).
