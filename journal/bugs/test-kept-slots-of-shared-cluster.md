# A test kept the shared cluster's slots for ten minutes

**Found by** CI, as a rare timeout of `test_mkdir_excludes_a_task_that_had_found_the_lock_absent`, whose two tasks wait for each other.

**Cause.** `test_fault_during_the_upload_keeps_the_variables_of_a_cell_with_running_tasks` submitted `time.sleep(600)` and ended its
kernel. A running task outlives its client by design, so each case kept one of the two slots of its test process's cluster.

**Failed attempts.** A lock directory left by a killed attempt was the first suspect. About 1,400 isolated runs passed, 1,000 of them with
random pauses of nodes and task processes. Recording each worker's busy slots after every test file then showed where one stayed busy.

**Fix.** The task runs until the test's teardown removes a file. The assertion is unchanged.

**Test.** The two tests in that order in one process: the second timed out before the change.

**Cost.** None for users.
