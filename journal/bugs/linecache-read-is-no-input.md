# A file read through `linecache` was no input

**Found by.** The independent test of tasks.

**Symptom.** `linecache.getline("grid.asc", 1)` kept its answer after the file changed.

**Cause.** `linecache` ran untraced for every caller, because warnings and tracebacks use it.

**Fix.** A call by user code records a read. It also drops the cached lines once per cell or task, because they may be those
of an earlier version.

**Attempts and alternatives.** Tracing only the cache's refill would miss each later reader in the process. An installed
library that reads data through `linecache` is still not observed.

**Test.** `test_file_that_is_read_through_linecache_is_an_input` in `tests/tracing/test_output_probes.py`.

**Cost.** The file is read once in each cell or task that uses it. The time was not measured.
