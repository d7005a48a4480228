# A member of an enum in a task's result broke the later import of its module

**Found by** the independent test of recent fixes.

**Symptom.** The import raised `TypeError` if a method called `super()`. A member's value was no longer the module's global dictionary.

**Cause.** [The import got the loaded copy](late-import-returns-other-class.md), which is not the class in the `__class__` cell and has its own values.

**Fix.** The copy is used only if the class has no such cell, and its members hold only numbers, strings, bytes, `None`, and tuples or frozen sets of those.

**Test.** `tests/execution/test_late_enums.py`.

**Cost.** For other enums, the returned member was still not the module's, until [the copy was redefined in place](late-import-returns-other-class.md).
