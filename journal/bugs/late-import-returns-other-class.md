# The result of a late import was no instance of the client's class

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task set variables, imported a local module and returned its `Result`. After the client imported the module, `isinstance` was false.

**Cause.** A class loads as the live one only if its module is already imported. Otherwise it is a copy.

**Fix.** When the module is imported, or a saved variable is loaded after that, the copy's instances get the module's class, if both classes and all that they reach are equal. Importing the module while loading was rejected, because later tasks would get it without their variables.

**Enums.** A member cannot be replaced, so the module's import gets the equal copy in place of the enum that it defines.
A saved variable that is loaded after the import is decoded again with the module's enum (`test_enum_of_a_late_import_is_that_of_the_client`).

**Methods that read globals.** When the module defines the enum, those have no final values to compare. So the comparison omits them, and the copy takes over the
methods of the class statement, with the cell of `super()`. A member then behaves as after a plain pickle by name.

**Copies that cannot stand for the enum.** If a member holds a mutable object, or a constructor, a cached method or a local base class reads globals, the module keeps
its own enum. Each member is then allocated as the loaded object of equal name and value, with its class replaced and its attributes reset, so the constructor
runs on it. Failing the import was rejected, because a script that loads such a result and then imports the module works unless it compares members.

**Test.** `test_result_of_a_late_import_has_the_class_of_the_client` in `tests/execution/test_task_imports.py`.

**Cost.** One scan of the heap for each replacement.

An independent test found that the copy kept its `functools.cache` and `cached_property` methods, so the module's own enum read copied globals: `member.options is units.OPTIONS` was false.
A copy with any such descriptor that reads globals is no longer adopted.

**One rule for all enums.** A returned *class* still stayed a copy whenever the module kept its own enum, so `cls is units.Unit` was false. Replacing references to it cannot reach tuples or frames.
Now the class statement redefines the copy in place. A metaclass after `EnumType` in the method resolution order stands in for `type.__new__`: it resets the copy's attributes and bases, and runs
`__set_name__` and `__init_subclass__`. Constructors and descriptors are then the module's own, which removed both rules above and their tests of adoptability.
A value that is not a constant can be compared only after the module has run; if it differs, the import fails. Tests: `tests/execution/test_late_enums.py`.
