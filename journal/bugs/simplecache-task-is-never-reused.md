# A task that opens a `simplecache::` URL is never reused (open)

**Found by.** The independent test of clients.

**Symptom.** The task and its cell execute in every run. Their answers are right. 0.2.0 behaves alike.

**Cause.** fsspec tests for its cache file in a temporary directory, and then writes it. The task's inputs include that absence,
and publishing its files ends it.

**Why it is open.** No fix was attempted. Ignoring the probe is not enough: work that finds the cache file sends no request, and
so would be saved without the URL's version. A sound fix must record the URL on each cache hit and keep the cache out of the
task's outputs, which was too wide a change to test before the release.

**Test.** `tests/known_bugs/scripts/tracing/fsspec_read_prevents_reuse.py --simplecache`, expected to fail.

**Cost.** There is no fix.
