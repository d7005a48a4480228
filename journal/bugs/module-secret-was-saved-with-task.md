# A key that a local module read at import was saved with a task

**Found by** the independent test of sealed URLs.

**Trigger.** `settings.py` has `KEY = os.environ["KEY"]`, and a task uses `settings.KEY`.

**Cause.** A task's function reaches the workers through the store, with the values of its globals.

**Fix.** Only a running task needs that pickle, and it always comes with a task group, which is held in memory. The group now carries a pickle of up to 32 KiB. A larger one is stored
encrypted, and the group carries the key, as for large library settings. The key derives from the pickle, so equal functions are still stored once. Fingerprints do not change.

| Rejected (by reasoning) | Why |
| --- | --- |
| Withhold the values that look like secrets, or equal a variable | It misses a decoded key, and one from a file or a keyring. |
| Only functions that reach a local module | It misses a script's `from settings import KEY`. |
| Encrypt every pickle | Each task process would import `cryptography`. |
| Let the task import the module itself | The worker may lack the key's file, and the task would miss later assignments. |

**Tests.** `test_key_among_the_globals_of_a_task_is_not_saved` and `test_token_that_a_module_read_at_import_is_not_saved`.

**Cost.** Ciphertext does not compress, and shares no chunks with the previous version of a function. Out-of-band buffers, such as arrays, stay plain and keep both.

**The fix caused a stale answer.** A worker searches a function's pickle for `..` and for literal paths, to decide whether a result depends on the project's location.
It then searched the digest that replaced the pickle, so a copy elsewhere reused a result for `os.path.join(ROOT, "..", "input.txt")`. No test of paths had a global
root with `..`. It surfaced as a test of sick workers that hung, because its tasks were reused from the test before. I had first taken that for a weak salt, and changed the test.
