# `gc` does not keep the nested tasks of 0.1.0 and 0.2.0 checkpoints

**Found by** the review of [the fix for nested tasks](nested-tasks-were-unreferenced.md). **It loses nothing that can be read.**

**Cause.** No record of those releases names a task's nested tasks, so no traversal can find them.

**Why it needs no fix.** This release never looks up a task entry of an earlier one, and a Ref that a parent returned is a link of its result.

**Evidence.** Each release ran a notebook with two parents of five random tasks, one of which returns its Refs. The store was then upgraded.
After `gc --keep-unused 0s` the Refs had their values. A `--from-cell` run that repeated the nested calls executed five tasks with `gc`, and
five without it.

**Cost.** Nothing was changed, and the run above executed no more tasks because of `gc`.

**Status of the open case.** `test_gc_keeps_the_nested_tasks_of_an_earlier_release` is expected to fail. No fix was attempted.
