# Native cleanup deleted an input after a refused replay

**Found by** the independent test of cells.

**Symptom.** A cell moved a 20 MB input, and native code removed it in `finally`. No copy remained.

**Cause.** Only Python's removals [were renamed](cleanup-after-refusal-deleted-input.md).

**Fix.** Once ReplayError reaches a cell, the supervisor turns each unlink of a nonempty file into a recorded rename, which going back undoes.

**Test.** `test_cleanup_after_refusal_keeps_moved_input` in `tests/notebook/test_replays_beside_threads.py`.

**Cost.** For the rest of that failed cell, a directory with such a file cannot be removed. A kernel leaves the files, and its error does not name them.
