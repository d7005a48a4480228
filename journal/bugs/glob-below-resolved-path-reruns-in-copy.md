# Open: a project's copy executes a cell that globs below a resolved path

**Found by** the independent test of contracts.

**Symptom.** The cell executes in the copy, although the files are equal. No answer is wrong.

**Cause.** The path cannot be followed through `glob`, so the location becomes an input.

**Why it is open.** No fix was attempted. `glob` returns absolute paths, and a cell can print, sort or hash their text. Reuse needs a proof that each
one only locates a file. The present proof follows single paths through locals. It would have to follow iterators through generators, loops and
notebook variables, and a mistake would restore another directory's result.

**Test.** `tests/known_bugs/scripts/reruns/glob_below_resolved_path_reruns_in_copy.py`, expected to fail.

**Cost.** There is no fix.
