# A task lacked the cell's additions to a library's list

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task that called a library's registering function lost the items that a cell had registered.

**Cause.** Any function that appends to the list and writes a private global counted as a guarded setup, whose list is not sent.

**Fix.** The function must also read that global. This narrows a heuristic on bytecode and does not remove it: a task that repeats a guarded setup still lacks the other items.

**Test.** `known/task_drops_list_of_library.py` in `tests/known_bugs/scripts/`.

**Cost.** None is known.
