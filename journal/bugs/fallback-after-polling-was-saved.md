# A fallback after polling was saved

**Found by.** The review of the known limits.

**Symptom.** A cell that gave up after `done()` or `concurrent.futures.wait` was restored with its fallback.

**Cause.** Only an expired timeout of recell's own waits made work volatile.

**Fix.** Work is volatile if it found a task unfinished, and neither found it finished nor asked for its result afterwards (`client/polls.py`).

**Test.** `test_cell_that_polls_is_saved_only_if_it_then_waits` in `tests/notebook/test_hidden_faults.py`.

**Cost.** A cell that only prints `done()` of a running task executes again. Its tasks are reused.
