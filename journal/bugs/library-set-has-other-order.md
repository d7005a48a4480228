# A set in a library had another order in tasks

**Found by** the review of the manual's limits.

**Symptom.** After `library.levels = set([8, 0])`, a task listed `[0, 8]` and its client `[8, 0]`.

**Cause.** The sets among a task's settings were sorted.

**Fix.** They are encoded like arguments, and a set that is filled in place gets the client's hash table. An order that depends on a script's hash seed
is part of the identity only if the task's code uses the set's name other than with `in`.

**Test.** `test_task_gets_the_order_of_a_set_in_a_library` and the test after it, in `tests/execution/test_task_imports.py`.

**Cost.** Such a task of a script is not reused under another hash seed, even if it sorts the set (`tests/known_bugs/scripts/execution/library_set_prevents_script_reuse.py`).

**Still open.** Strings that a script adds in place. The library's set must stay the same built-in object, whose order follows the hashes of the task's process.
`test_task_gets_the_order_of_strings_that_a_script_added_to_a_library` is expected to fail.

**Attempts.** None is recorded for what remains open.
