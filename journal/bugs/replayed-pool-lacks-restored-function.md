# Open: a replayed process pool lacks the functions of restored cells

**Found by** a test for the tasks of forked processes.

**Symptom.** One cell defines a function, the next creates a `multiprocessing.Pool`, and a third passes the function to it.
After an edit of the third, the pool's process dies with "Can't get attribute", and `apply` waits forever.

**Cause.** The replay forks with only the variables that its cell read. It works if that cell also reads the function.

**Fix.** None was attempted. It is no regression: on 0.2.0 the test fails with the same "Can't get attribute" and times out.

**Test.** `test_replayed_pool_finds_a_function_of_a_restored_cell`, expected to fail.

**Cost.** There is no fix.
