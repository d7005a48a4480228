# Run All executed a cell whose `persist()` had outlasted it

**Found by** the independent test of the kernel.

**Trigger.** In a kernel with a `Client`, a cell returned before its tasks had finished. Run All executed it again, and
the readers of its array too.

**Cause.** The cell marks its sample counts as undecided, and then found its own mark as a changed setting.

**Fix.** Before a cell runs again, its marks are removed if their calls have finished, as its array labels are.

**Test.** `tests/notebook/regressions/run_all_repeats_readers_of_persisted_array.py`.

**Cost.** No more reruns are known, but a cell whose calls are unfinished still executes again.
