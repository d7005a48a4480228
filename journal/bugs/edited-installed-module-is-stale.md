# An edit in an installed package reran nothing

**Found by** the independent test of the known limits.

**Trigger.** A constant was corrected in a file in `site-packages`, without a new version.

**Effect.** Cells and tasks that use the package were restored.

**Cause.** A distribution from an index counted by its version alone.

**Fix.** Work also observes the Python files that differ from the package's RECORD. Only those with another size, or newer than the RECORD,
are hashed. A worker replaces a fork server that imported the package before the edit. The audited packages are left out, because xarray and
its requirements alone would add thousands of `stat` calls to each run, and take away the path on which a numpy task has no observations.

**Test.** `test_edit_of_an_installed_module_reruns_cells_and_tasks` in `tests/identity/test_installed_libraries.py`.

**Cost.** One `stat` per source file of each unaudited package that the work uses, in each process and for each group of tasks.
