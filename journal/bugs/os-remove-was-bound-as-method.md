# `os.remove` as a class attribute received `self`

**Found by** the independent test of the fixes to replays and tasks.

**Symptom.** After `class Storage: remove_file = os.remove`, a call through an instance raised TypeError.

**Cause.** The fix of [cleanup-after-refusal-deleted-input](cleanup-after-refusal-deleted-input.md) replaced the built-in function with a Python function, which is a descriptor.

**Fix.** An audit handler replaces the wrappers. After a refusal, it renames the file and leaves an empty one for the removal.

**Test.** `test_os_remove_as_class_attribute_is_not_bound` in `tests/notebook/test_replays_beside_threads.py`.

**Still open.** Built-in functions that the tracer wraps, such as `os.getcwd`, are bound too (`test_os_getcwd_as_class_attribute_is_not_bound`).

**Cost.** An audit handler runs for each `os.remove`; not measured.

**Attempts.** None is recorded for what remains open.
