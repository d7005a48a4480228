# A library change that a task did not use reran or failed it

**Found by** the independent test of the fixes for library state.

**Trigger.** `tqdm.pandas(desc=...)` or another added method holds a threshold or a large array. Or the client opens a TIFF
file, or builds an equal set of integers in another way.

**Effect.** Independent tasks executed again, or exceeded the size of a message.

**Cause.** Earlier fixes put every setting, Pillow's counter of directories and each set's hash table into a task's identity.

**Fix.** A method that is added to a class of the core is sent only if the task, or a setting that it gets, names it. The
counter is a known cache. Omitting the table of a set of numbers that is only tested for membership [was undone](task-reordered-aliased-set.md).

**Test.** `added_method_counts_only_for_tasks_that_name_it` and the two cases after it in `tests/reruns/cases/settings.toml`.

**Cost.** A task that computes the name of such a method, or gets its caller as an argument, raises AttributeError. A method
that a task does get must fit into a message with its globals.

**Open case.** A task that computes the name of an added method: `tests/known_bugs/scripts/execution/task_state_differs_from_plain_call.py --computed-method`, which is expected to fail.

**Failed attempt.** Sending every added method to code that calls `getattr` fixed `--computed-method`. But a map of `getattr(series, name)()` over `min` and `max`
then ran again after a threshold edit in an unrelated method. It was undone.
