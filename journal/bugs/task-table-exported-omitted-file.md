# A bundle's task table held a file that the export left out

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Cause.** `TaskTable.effects` held each task's record of effects, which is inline if small and then has the file's bytes.

**Fix.** The column holds the record's digest.

**Test.** `tests/bundle/regressions/task_table_exports_omitted_file.py`.

**Cost.** A format change: the column holds a digest instead of the record.
