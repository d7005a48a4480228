# A task lacked over 16 MB of data that its client assigned in a library

**Found by** the review of the manual's limits.

**Symptom.** The task silently used the library's default.

**Cause.** Settings travel in a message of limited size, so larger data was left out.

**Fix.** Large settings travel in the function's payload. That is stored and a setting may be a secret, so it is encrypted, and only the task group has the key.

**Test.** `task_gets_large_data_of_a_library` in `tests/reruns/cases/task_imports.toml`, and `test_stored_part_of_large_settings_is_encrypted`.

**Cost.** A large table that a library loads under a public name is uploaded, and is part of its tasks' identity.
