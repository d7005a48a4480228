# A script's argument reruns tasks that start process pools (open)

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** Changing a script's argument reruns each task that uses joblib or a spawned pool. A cell with such tasks also executes again if an earlier cell assigns `sys.argv`.

**Cause.** Tasks get the script's `sys.argv` as an observed input, and multiprocessing pickles it for every child.

**Failed attempt.** Ignoring a read below `Popen._launch` passed the script. It was not kept, because a child that reads its arguments would give a stale result.

**Test.** `known/script_argument_reruns_pool_tasks.py` in `tests/known_bugs/scripts/`, expected to fail.
