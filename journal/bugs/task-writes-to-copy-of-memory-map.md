# A task's write to a `numpy.memmap` never reached the file

**Found by** the review of the manual's limits.

**Trigger.** A task assigns to a writable memory map that is its argument or global.

**Effect.** The task succeeded, and the file kept its old content.

**Cause.** A task receives the viewed bytes.

**Fix.** The copy is hashed before and after the call, and a change fails the task with an error that names the remedy. A
copy of over 64 MB was read-only at first, which [failed correct tasks](memory-map-guard-fails-correct-tasks.md) and was undone. Opening the file in the task was rejected, because tasks that only read would need a
shared file system. The check follows an array's base, so it covers views of any type.

**Test.** `test_write_to_a_copy_of_a_memory_map_fails` and the test after it in `tests/execution/test_task_isolation.py`.

**Cost.** Two hashes per call.
