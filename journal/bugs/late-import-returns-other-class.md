# The result of a late import was no instance of the client's class

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task set variables, imported a local module and returned its `Result`. After the client imported the module, `isinstance` was false.

**Cause.** A class loads as the live one only if its module is already imported. Otherwise it is a copy.

**Fix.** When the module is imported, or a saved variable is loaded after that, the copy's instances get the module's class, if both classes and all that they reach are equal. Importing the module while loading was rejected, because later tasks would get it without their variables.

**Enums.** A member cannot be replaced, so the module's import gets the equal copy in place of the enum that it defines.
A saved variable that is loaded after the import is decoded again with the module's enum (`test_enum_of_a_late_import_is_that_of_the_client`).

**Still open.** That fix fails for an enum whose methods read globals other than the enum, which is bound early for the comparison. When the module defines the enum, those have no final values to compare,
and the copy's methods would keep the task's. That case of the test is expected to fail.

**Test.** `test_result_of_a_late_import_has_the_class_of_the_client` in `tests/execution/test_task_imports.py`.

**Cost.** One scan of the heap for each replacement.
