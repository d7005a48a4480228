# Under Python 3.12, work that caught a device or resource error was saved

**Found by** the review of bounds (../bounds-review.md), which ran the search by itself under Python 3.11 to 3.15.

**How it showed.** `_find_subclass_table` returned an empty table under 3.12, and one of 18 entries under the others.
Its hooks then went into that empty table, so no caught EIO, ESTALE, ENOSPC or EMFILE made work volatile.

**Cause.** The search read the first 16,384 words of the interpreter's state, and the table lies beyond them in 3.12.
Not finding it was no error. No test of caught errors ran under 3.12.

**Fix.** The search continues to the end of the mapping (2 ms under 3.12). If it finds no table, the process uses the
unobserved back end, which reuses nothing and says why.

**Test.** `tests/tracing/test_caught_errors.py`. Its first test is repeated under conda, which has Python 3.12.
