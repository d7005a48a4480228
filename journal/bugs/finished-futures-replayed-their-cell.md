# Finished futures made a reader of their results repeat the pool's work

**Found by** the independent test of the clients.

**Symptom.** With a list of finished `concurrent.futures` futures in a variable, a threshold edit replayed their cell, although it read only the
results.

**Cause.** A future holds a lock, so it could not be saved. It also holds its result, so the results were in its group.

**Fix.** A future of that exact class is saved if it has a result, and no waiter or callback. Every other future is replayed as before.

**Test.** `tests/notebook/test_finished_futures.py`.

**Cost.** A result that only a future holds now takes space in the store.
