# A script's argument reruns tasks that start process pools

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** Changing a script's argument reruns each task that uses joblib or a spawned pool. A cell with such tasks also executes again if an earlier cell assigns `sys.argv`.

**Cause.** Tasks get the script's `sys.argv` as an observed input, and multiprocessing pickles it for every child.

**Failed attempt.** Ignoring a read below `Popen._launch` passed the script. It was not kept, because a child that reads its arguments would give a stale result.

**Fix.** A child of the task's interpreter receives a list that reports its reads to the tracer. A cell no longer inherits this input, which was checked before the assigning cell was replayed. It already depends on `sys.argv` through the interpreter's state.

**Test.** The last two tests in `tests/execution/test_script_arguments.py`.

**Cost.** Each child imports one small module of recell.
