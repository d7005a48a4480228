# Open, not reproduced: other uses of `cached_property` may race

**Found by** the review of [a race on Python 3.12](../intermittent-tests.md).

**Symptom.** None was seen. The one race that occurred mixed two maps' results, and is fixed.

**Cause.** `functools.cached_property` has no lock since Python 3.12. About 30 other uses were judged by name only.

**Why it is open.** An attempt to reproduce a second race failed. No audit of those uses is recorded.

**Test.** None.

**Cost.** There is no fix.
