# The guard of memory maps failed correct tasks

**Found by** the independent test of the fixes for library state.

**Trigger.** numba reads a map of over 64 MB, or a task changes another task's result that was a map.

**Effect.** The task failed.

**Cause.** A large copy was read-only, and results were guarded like arguments.

**Fix.** A large copy is writable, and is hashed unless `/proc/self/pagemap` shows that its pages are unwritten. A result is
a plain array.

**Test.** `test_large_memory_map_is_writable_and_a_returned_one_is_a_value` in `tests/execution/test_task_isolation.py`.

**Cost.** A large copy that is no file mapping is hashed twice per call.
