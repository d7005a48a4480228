# A parent's second attempt repeated a nested rewrite

**Found by.** The independent test of the core.

**Symptom.** A nested task converted a file's units. After its parent's retry or the loss of its worker, it converted them again, and the run succeeded.

**Cause.** A parent publishes its nested tasks' files before it is saved, and that did not count as a change that must not be repeated.

**Fix.** A parent that publishes a file over a nested task's input is volatile, and is not retried or resubmitted. Its worker first
records the input's signature, so an attempt after a crash is refused before it replaces the file again (`client/replaced_inputs.py`).
Attempts now [compare the content](worker-loss-failed-repeatable-task.md) instead of the signature.

**Test.** `test_parent_does_not_repeat_a_nested_rewrite` in `tests/outputs/test_unstaged_changes.py`.

**Cost.** Such a parent fails after a fault, and makes one durable index write for each replaced input.
