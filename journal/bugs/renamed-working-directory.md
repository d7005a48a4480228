# Tasks overwrote a renamed project

**Found by.** The independent test of tasks.

**Symptom.** After `mv project archive` and a new `project`, tasks read and overwrote the archive.

**Cause.** A task process entered the directory only when the view changed, and returned to it through a descriptor, which
follows a rename.

**Fix.** Each lease enters the directory by path.

**Test.** `test_task_enters_the_directory_that_replaced_a_renamed_one` in `tests/execution/test_attempt_lifetime.py`.

**Cost.** A `chdir` and an `open` per lease. The time was not measured.
