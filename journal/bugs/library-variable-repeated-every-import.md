# After `load_dotenv()`, each task executed its local modules again

**Found by** the independent test of the fixes to replays and tasks.

**Symptom.** A module's side effects were repeated in each task, and an edit of an unused function reran all tasks. An enum argument was unequal to the module's member.
A module that called the loader itself could be refused.

**Cause.** The fix of [local-module-misses-library-variable](local-module-misses-library-variable.md) repeated the import to learn whether it reads the variable.

**Fix.** The client records the variables that its import reads, and the digests of those that it assigns. A task repeats the import only if one of them differs.
A repeated import keeps equal enums, and gives instances of other equal classes the new class.

**Test.** `test_library_variable_does_not_repeat_an_import_that_ignores_it` and the three tests after it in `tests/execution/test_task_imports.py`.

**Cost.** A snapshot's trailer has a new optional field. It is no part of the task's identity, because it depends on the order of imports, which differs when cells are restored.

**Still open.** `test_task_reruns_after_its_module_starts_to_read_a_library_variable` and `test_repeated_import_shares_objects_with_the_client`
have these as expected failures.
- A task is reused after its module starts to read the variable, if the default equals the earlier constant. Adding the names that the import read
  to the identity fixed that. It was undone, because a threshold edit then reran a task whose module an earlier cell's task had imported indirectly.
- A class whose methods read variables can differ from that of an argument after a repeated import. The argument's class has the globals from before
  the variable changed, and the module's class those from after. A method has one set of globals, so merging them changes the results of one side.
