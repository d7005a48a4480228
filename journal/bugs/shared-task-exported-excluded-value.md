# A task of two cells exported an excluded value

**Found by** the review of the known issues.

**Symptom.** The bundle held an excluded variable as an inline task result.

**Cause.** Only the task tree of the assigning cell was removed.

**Fix.** Every tree that has a task of a removed tree is removed too.

**Test.** The `inline_task_of_two_cells` and `written_task_of_two_cells` routes of `test_excluded_value_is_not_exported`.

**Cost.** An edit of such a cell reruns all its tasks.
