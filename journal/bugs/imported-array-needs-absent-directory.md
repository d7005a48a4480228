# An imported lazy array is refused where a listed directory is absent

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Cause.** A user function in the graph may list any directory that a Dask cell listed, and the record does not say which did.

**Failed attempt.** Counting an absent directory as unchanged passed the script. A function that globs it then returned 0 instead of 6.

**Fix.** `client/dask/array_functions.py` exempts a graph whose constants are all numeric, and whose user functions name only numbers,
pure built-ins and listed numpy functions. It cannot reach a file.

**Test.** `test_loaded_array_needs_a_listed_directory_only_if_it_can_reach_files`.

**Cost.** None.

**Later fixed** by [checking observed reads](../observed-lazy-reads.md). Any other function was still refused (`tests/bundle/regressions/imported_array_needs_absent_directory.py --library`).
