# A result from a damaged cache file was saved

**Found by.** The independent test of the cluster under faults, from a documented limit.

**Symptom.** One byte of a mapped input changed during a task, with its size and times unchanged, and the wrong sum was
saved.

**Cause.** The file was hashed before the task, and only its signature was compared afterwards.

**Fix.** The worker hashes a lease's mapped files again before it saves results, in a pass that starts after the tasks ended.
Concurrent reports share a pass. On a mismatch, the tasks are repeated as after a crash.

**Attempts and alternatives.** Hashing in the task process would read a shared argument once per task. Damage that is undone
before the pass is missed, and so is that of a file which the task fetched itself and the cache has since evicted.

**Test.** `test_result_is_discarded_if_a_mapped_input_was_damaged_without_a_trace` in
`tests/execution/test_attempt_lifetime.py`.

**Cost.** Arguments above 1 MiB are hashed twice. A large shared argument can keep one core of a worker hashing, and delays
each report by up to two passes. This was not measured.
