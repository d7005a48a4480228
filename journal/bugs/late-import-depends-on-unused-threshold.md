# A task with a late import depends on an unused threshold (open)

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task sets environment variables in a loop and imports a local module. An edit of an unused `config.THRESHOLD` reruns it. With `--result-class`, its result has another class than the client's.

**Cause.** Since 7e27793a, all globals are captured for such an import. The cause of the class was not located.

**Attempts.** None. The earlier code kept the reuse by ignoring the assigned value, which gave wrong answers.

**Test.** `known/late_import_depends_on_unused_threshold.py` in `tests/known_bugs/scripts/`, expected to fail.
