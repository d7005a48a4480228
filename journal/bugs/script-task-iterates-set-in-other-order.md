# A script's task iterated a set of strings in another order

**Found by** the review of the manual's limits.

**Trigger.** A script with a random hash seed zips a set with a list that a task made from it, or a task returns a set
with such a list.

**Effect.** The pairs were wrong.

**Cause.** The order was left out whenever it depended on the hash seed.

**Fix.** It is part of the value, except inside a library's objects, in the special attributes of a class, and for a
global that the code uses only with `in`.

**Test.** `test_script_and_task_iterate_a_set_in_one_order` in `tests/identity/test_values.py`.

**Cost.** A task that gets such a set is not reused between processes with different seeds. No design has both: a task
that returns `list(items)` has a different right answer in each. Notebooks have a fixed seed. The pair `m7_set_order`
now uses integers, and its strings moved to the pairs that must differ.
