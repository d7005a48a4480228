# A task with a late import depends on an unused threshold

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task sets environment variables in a loop and imports a local module. An edit of an unused `config.THRESHOLD` reran it.

**Cause.** A computed name leaves the import to the task, and all globals of the loaded modules that it imports were captured.

**Fix.** `fingerprint/late_references.py` collects the names in the reachable code of the task and of the late modules, and only those are captured. All globals still are if that code passes a local module on, imports `*` from one, or uses reflection.

**Test.** The two `late_import` cases in `tests/reruns/cases/task_imports.toml`.

**Cost.** Each submission of such a task disassembles its late modules. Methods and decorated functions always count as reachable.
