# A member of a `Decimal` enum was zero in a task

**Found by** loading the members of some 20 kinds of enums in isolation. A round trip in one process hides it, because that returns the live class.

**Symptom.** With `class Rate(Decimal, Enum)`, `Rate.LOW * 2` was 0 in a task or after a restore. Members of `timedelta` and container enums were empty, and those of dates failed to load.

**Cause.** A member was rebuilt from `__getnewargs__`, or else with no arguments. These types have no such method, and accept an empty call.

**Fix.** The arguments come from the native base's `__reduce__`, or are a copy of the container, and slots are saved. Any other native base is refused. A member that was saved without arguments takes its data from its `value`.
Giving the enum reducer precedence would also load enums of paths. It was not done, because a path's slots can hold the hash of another process.

**Test.** `tests/fingerprint/test_enum_members.py`.
