# An idle fsspec connection made all later cells volatile

**Found by** the independent test of the clients. 0.2.0 reused these cells.

**Symptom.** After `with fsspec.open(url) as file` on a server with keep-alive, that cell and every later one executed in each run.

**Cause.** recell's hook put the file system into a context variable, and asyncio keeps a copy of the context with a pooled connection. fsspec's idle thread
therefore referenced an object of the variable `file`, and counted as work that can change it.

**Fix.** The context variable holds a weak proxy. With reuse back, a restored `file` was open, because fsspec's pickle omits `closed`. It now loads closed.

**Test.** `tests/notebook/test_fsspec_variables.py`.

**Cost.** None is known. A task that opens a `simplecache::` URL has another cause, and still runs every time.
