# A shell hid the death of a program

**Found by.** The review of the fix to killed programs.

**Symptom.** `model; true` and `model | tee log` were saved with truncated output after `model` was killed.

**Cause.** Only the statuses that the Python process itself received were checked.

**Fix.** The supervisor watches each program that it sees start. The ptrace transport receives every exit. The notification transport
reads the status from a pidfd, which Linux offers from 6.15 on. The bug stays open on Linux 5.19 to 6.14 with notifications:
a filter does not see what `wait4` returns, and a missing `exit_group` does not tell SIGKILL from the SIGPIPE of `yes | head`.

**Test.** `test_killed_program_whose_status_the_shell_discards` in `tests/notebook/test_hidden_faults.py`, which is expected to fail on those kernels.

**Cost.** Work is volatile if one of its programs kills another, as `timeout` or a shell's `kill` does.

**Attempts.** None is recorded for what remains open.
