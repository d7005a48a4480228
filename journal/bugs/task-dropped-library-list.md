# A task lacked the cell's additions to a library's list

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task that called a library's registering function lost the items that a cell had registered.

**Cause.** Any function that appends to the list and writes a private global counted as a guarded setup, whose list is not sent.

**Fix.** A changed list is always sent, [with the flags of its module](task-repeats-guarded-setup.md).

**Test.** `tests/execution/regressions/task_drops_list_of_library.py`.

**Cost.** Lists that were withheld are now sent to tasks; not measured.
