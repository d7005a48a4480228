# A task repeated a library's setup, or lacked the client's items

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A cell and its task call a setup function that extends a list once. With its flag on a class or an instance, the task had the item twice. With a global flag, it lacked the cell's other items.

**Cause.** Tasks adopted public lists but no private flags. A heuristic on bytecode withheld some lists instead.

**Fix.** The heuristic is removed. If a list and a flag of one module have changed, tasks adopt all changes of the package. A flag may describe state that cannot be sent: objects, compiled code or another package. Then no private data is sent, and a task that sets the flag and repeats an item fails with an error that names both.

**Test.** `task_repeats_a_setup_under_any_flag` in `tests/reruns/cases/task_imports.toml`, and `test_flag_of_an_unsent_object_is_withheld` in `tests/execution/test_task_imports.py`.

**Cost.** The counters and caches of such a package are part of its tasks' identity. A repeated setup with a global flag and unsendable state now fails, where the heuristic could give the right result.

**Open case.** A setup whose state cannot be sent: `tests/known_bugs/scripts/execution/task_state_differs_from_plain_call.py --withheld-flag`, which is expected to fail.

**Failed attempt.** Sending instances with the flag fixed a setup whose flag is one of the library's own objects. A new object that cannot be serialized
was left out, and the task then silently had the item twice (546 for 273). It was undone.
