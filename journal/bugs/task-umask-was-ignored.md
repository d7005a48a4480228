# A task's umask was ignored

**Found by** the independent test of tasks.

**Trigger.** A task calls `os.umask(0o077)` and writes a file.

**Effect.** The file was published with mode 0644.

**Cause.** The supervisor created staged files under the client's umask.

**Fix.** It reads the umask of the creating thread. One that differs from the client's becomes part of the saved mode.

**Test.** `tests/outputs/test_permissions.py`.

**Cost.** One read of `/proc` for each created entry. Not measured.
