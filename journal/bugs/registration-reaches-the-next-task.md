# An sqlite3 adapter reached the next task

**Found by.** The independent test of tasks.

**Symptom.** After one task registered an adapter for `float`, another script's task stored a rounded value.

**Cause.** Additions to that registry counted as a cache's growth, so the process was reused.

**Fix.** `register_adapter` and `register_converter` are setters. `copyreg`'s table, `decimal.DefaultContext` and joblib's
configuration are compared after each task.

**Attempts and alternatives.** Entries that a task puts in `sys.modules`, and the flags of the decimal context, still stay.
Only a process per task would close every such case.

**Test.** `test_changed_state_does_not_reach_later_tasks` in `tests/execution/test_task_isolation.py`; joblib has no test.

**Cost.** Such a task's process is replaced. The time was not measured.
