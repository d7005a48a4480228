# A staged directory could not be opened with O_PATH

**Found by** the independent test of clients.

**Trigger.** A task runs `cp`, `mv` or `tar` into a directory that it has created.

**Effect.** The command failed, or put the files one level too high.

**Cause.** `SECCOMP_IOCTL_NOTIF_ADDFD` refuses an `O_PATH` descriptor.

**Fix.** The entry is opened for reading instead.

**Test.** `tests/outputs/regressions/copy_into_staged_directory_fails.py`.

**Cost.** The program gets a readable descriptor where it asked for `O_PATH`.
