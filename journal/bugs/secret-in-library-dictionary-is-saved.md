# A secret in a library's dictionary was stored

**Found by** the independent test of the fixes for library state.

**Trigger.** `portal.config["token"] = os.environ["PORTAL_TOKEN"]`.

**Effect.** The store held it in plain text.

**Cause.** Small changed containers of libraries were saved for `load_checkpoint`, even if no variable held them.

**Fix.** Such a container is not saved if it has text that may be a secret.

**Test.** `test_secret_in_a_container_of_a_library_is_not_stored` in `tests/notebook/test_library_state.py`.

**Cost.** `load_checkpoint` refuses a variable that a later edit binds to such a container above the restored cell that
changed it.
