# A task's fallback directory failed its import

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task that appended a directory to `sys.path` raised RecellError. Also, 20,000 imports inside a function took 2.5 s instead of 0.06 s.

**Cause.** The check for a replaced module searched the whole path, at each import statement.

**Fix.** It searches only the directories before the notebook's, once for each module and call.

**Test.** `tests/reruns/cases/indirect_inputs.toml`.

**Cost.** None is known. The imports were not timed again.
