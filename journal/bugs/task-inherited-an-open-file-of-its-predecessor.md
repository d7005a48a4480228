# A task was blamed for a file that the previous task's result had kept open

**Found by** CI, where `test_attempt_that_opened_a_file_without_modifying_it_is_retried` failed twice but passed alone.

**Symptom.** A task with `retries=1` failed after one attempt. Repeating that test after each test of task isolation showed the trigger: the
previous task of the process had returned a writable `numpy.memmap`. After that test, `test_bound_value_reruns` and
`test_executor_runs_each_call_once_across_processes` also failed intermittently, each with one extra execution.

**Cause.** The tracer remembers the files that work leaves open for writing, and counts their later changes as updates by later work.
A kernel needs that. A task's result closes its files when it is dropped, so the process was reused, with the file still remembered.
Installing that output then counted as an update in place by the next task, whoever had submitted it. Such a task is neither retried nor saved.

**Fix.** A task process forgets those files where it checks that they are closed. It still exits if one is open.

**Test.** `test_file_that_a_result_kept_open_is_no_update_of_the_next_task` failed 5 of 5 runs before, and passed 10 of 10 after.

**Cost.** None.
