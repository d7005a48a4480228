# An imported lazy array is refused where a listed directory is absent

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Cause.** A user function in the graph may list any directory that a Dask cell listed, and the record does not say which did.

**Open.** No fix was attempted. The check stays: without it, a function that globs the absent directory silently computes on no files.

**Test.** `bundles/imported_array_needs_absent_directory.py`, which is expected to fail.
