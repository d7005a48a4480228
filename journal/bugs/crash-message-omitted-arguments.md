# A crashed task's error omitted its arguments

**Found by.** The independent test of tasks.

**Symptom.** The error of a map did not say which call had ended its process.

**Cause.** Only the task's process described arguments.

**Fix.** The client describes the small arguments that are plain data or paths. It loads no others, because that may be what crashed.

**Test.** `test_error_of_a_crashed_task_names_its_arguments` in `tests/execution/test_worker_faults.py`.

**Cost.** None known.
