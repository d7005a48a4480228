# A worker's loss failed a repeatable task

**Found by.** The independent test of the fixes to tasks.

**Symptom.** A parent whose nested tasks created and then rewrote a file failed after its worker was killed.

**Cause.** Attempts compared the file's signature, which differs for a recreated file, and any second attempt with a nested rewrite
failed at its end.

**Fix.** Attempts compare the content from before their first rewrite. A second attempt succeeds if each input that it replaced had the
content that an earlier attempt recorded, and it made no other real change. Otherwise it still fails. A SQLite query also still fails
if another process changed the database: the signature does not tell who wrote, and undoing that check would double updates.

**Test.** `tests/execution/regressions/worker_loss_fails_repeatable_task.py`, whose `--query` case is open, and
`test_parent_repeats_nested_rewrites_of_a_recreated_file`.

**Cost.** A parent needs the digest of each input that its nested tasks replace.

**Attempts.** None is recorded for what remains open.
