# A task missed added entries, replaced functions and all library changes of a script

**Found by** the review of the manual's limits.

**Trigger.** `units.factors["km"] = 1000`, `units.levels.append(850)` or `units.scale = function`, in a cell or in a local
module's body. Or any assignment in a library by a script.

**Effect.** Tasks used the library's defaults, and an edit of the change reran none.

**Cause.** Only literals that replaced a value were sent, and only a kernel watched libraries.

**Fix.** `tracing/library_state/assignments.py` also selects plain data, removals and callables. They are serialized like
arguments, and travel in the task group, which is never stored. A callable is loaded for each call, so it shares that call's
globals. In a script, `import recell` starts the watch.

**Still open.** Data under a private name is not sent unless it replaces a literal. `register(name, value)` and a memoizing
call leave the same entry, and sending both was tried: it fixed the case, but a map ran again after any call of the library in the
client (`patched_task_is_reused_after_a_cache_grows`), so it was undone. Also not sent are
other instances, changes to the standard library, and changes before a script's `import recell`.
`tests/known_bugs/scripts/execution/task_misses_library_change.py --private-entry` is expected to fail.

**Test.** `task_adopts_added_entries` and the cases after it in `tests/reruns/cases/settings.toml`, and
`tests/client/test_script_settings.py`.

**Cost.** A script that imports 26 large libraries took 7.8 s of CPU time instead of 6.3 s (one run each, on a loaded machine).
Each of its submissions compares the state of the task's libraries. A cache under a public name is part of a task's identity.
Loading a user's patch for each call is a change of the library, so such a task's process is replaced often.

**Failed attempt at `--library-variable`.** A fresh process for every task with an import statement fixed it. Twenty tasks that import xarray then took 15.3 s
instead of 0.6 s (one run each, on a loaded machine), so it was undone. The task fails with an error that names the variable.

**Failed attempt at instances and the standard library.** Sending them fixed both cases, and was undone. A threshold edit then reran a task whose library keeps
a session with a timestamp, and an edit of a replaced `warnings.showwarning` reran a task that shows no warning.
`test_task_adopts_an_instance_or_a_standard_library_patch` is expected to fail.

**Open, with no attempt.** A change before `import recell`: `test_task_adopts_a_change_that_precedes_the_import_of_recell` is expected to fail.

**Since then** [changes that user code names](../task-settings.md) are sent, and `tests/execution/test_named_changes.py` replaces the expected failures.
