# A second attempt appended again

**Found by** the independent tests of the cluster under faults and of tasks.

**Trigger.** A worker dies after a task has appended, or a parent task dies after its nested tasks have.

**Effect.** The file had the rows twice. With a parent, the call also succeeded.

**Cause.** Update markers were counted only after the second attempt, and nested calls get new ids in each attempt of their parent.

**Fix.** The worker refuses an append or a move if another attempt has a marker. A call names the attempts of its ancestors, and marks those
too.

**Test.** `tests/outputs/regressions/worker_crash_doubles_append.py` and `tests/outputs/regressions/restarted_parent_doubles_nested_appends.py`.

**Cost.** A nested task's first update needs one more request. The call also fails if the lost attempt had opened the file and written
nothing.
