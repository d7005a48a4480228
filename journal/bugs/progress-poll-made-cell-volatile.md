# A progress loop made its cell volatile

**Found by.** The independent test of the fixes to tasks.

**Symptom.** A cell that polled tasks and awaited their sum, or throttled with `wait(FIRST_COMPLETED)`, executed after every threshold
edit.

**Cause.** Only a later poll or read of the same task settled an unfinished poll.

**Fix.** Awaiting a successful task settles the polls of its transitive inputs. A `concurrent.futures.wait` that meets its
`return_when` records no unfinished poll.

**Test.** `tests/reruns/regressions/progress_poll_makes_cell_volatile.py`.

**Cost.** A cell that uses only the first completed future is saved with that choice.
