# An import counted for the compiled module of another thread

**Found by** following the tutorial in a new environment: `recell diff` listed cryptography, cffi and pycparser as new inputs after an edit of the threshold.

**Trigger.** An edit in a process that no preload server forked. While the cell waits for its tasks, the main thread imports pandas for later cells, and
the I/O thread imports cryptography to sign the client's proof of key access. It occurred in 3 of 3 such edits that executed the plotting cell.

**Cause.** Cython's imports bypass `__import__`, so a search by a finder counts for the compiled module that is executing. That module was the last of one
list for all threads. So pandas seemed to import cryptography, and every later user of pandas depended on its version. In the opposite
order, a module body in another thread hid a real import of the compiled module.

**Fix.** Each thread has its own executing module. None of 4 further edits recorded cryptography.

**Wrong guess.** A missing `suspend_tracing` around the proof. It is there, but the import hooks stay active between observations on purpose.

**Test.** `tests/tracing/test_concurrent_imports.py`, for both orders.
