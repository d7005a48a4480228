# An item that a task added to a set iterated in another position

**Found by** the review of the manual's limits.

**Trigger.** A task gets a set of years from which most were discarded, adds one, and lists the set.

**Effect.** The order differed from plain Python's.

**Cause.** Only variables kept a set's hash table.

**Fix.** Mutable sets of numbers keep it in arguments, globals and results too. The order of strings varies between processes
in plain Python.

**Test.** `test_item_that_a_task_adds_to_a_set_has_the_same_position` in `tests/execution/test_task_isolation.py`.

**Cost.** Equal sets of numbers whose tables differ give different tasks.
