# A restored `tempfile.mkdtemp()` returns the directory of an earlier run, with that run's files

**Found by** an independent test of the operator's tools and accounts. **Open.**

**Trigger.** Cell 1 is `scratch = tempfile.mkdtemp()`, cell 2 writes one file per year there, and cell 3 sums the directory's files. The user removes
a year from cell 2 and runs again.

**Effect.** The sum still includes the removed year, without a notice. Every fresh run starts with an empty directory. With --colleague, another Unix
account runs the edited copy. `recell run` then ends in an internal PermissionError or a failed cell, because the directory belongs to the author and
has mode 0700.

**Cause.** notebook/temporary_directories.py claims and empties only the directory of a `TemporaryDirectory` object. The exclusive `mkdir` of
`mkdtemp` is an ordinary effect, whose restore accepts any existing directory. Related to cells/restored_mkdir_overwrites_earlier_run.py.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/operator/restored_mkdtemp_keeps_files_of_earlier_run.py`, an expected failure.
