# The result of a late import was no instance of the client's class

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task set variables, imported a local module and returned its `Result`. After the client imported the module, `isinstance` was false.

**Cause.** A class loads as the live one only if its module is already imported. Otherwise it is a copy.

**Fix.** When the module is imported, or a saved variable is loaded after that, the copy's instances get the module's class, if both classes and all that they reach are equal. Importing the module while loading was rejected, because later tasks would get it without their variables.

**Still open.** A member of a copied enum cannot be replaced, so such classes stay copies: `known/known_task_state_differs_from_plain_call.py --late-enum`.

**Test.** `test_result_of_a_late_import_has_the_class_of_the_client` in `tests/execution/test_task_imports.py`.

**Cost.** One scan of the heap for each replacement.
