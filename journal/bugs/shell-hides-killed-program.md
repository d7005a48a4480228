# A shell hid the death of a program

**Found by.** The review of the fix to killed programs.

**Symptom.** `model; true` and `model | tee log` were saved with truncated output after `model` was killed.

**Cause.** Only the statuses that the Python process itself received were checked.

**Fix.** The supervisor watches each program that it sees start. The ptrace transport receives every exit. The notification transport
reads the status from a pidfd, which Linux offers from 6.15 on. Without that, the supervisor attaches to each program with ptrace, with no options,
so it receives only signals and the exit. System calls still arrive as notifications. If it cannot attach, the work is volatile.

**Alternatives.** A filter does not see what `wait4` returns. Counting a missing `exit_group` as a death does not tell SIGKILL from the SIGPIPE of
`yes | head > file`, which would always rerun. Using the ptrace transport on those kernels makes each `stat` take 115 µs instead of 21.

**Test.** `test_killed_program_whose_status_the_shell_discards` in `tests/notebook/test_hidden_faults.py`. A filter that rejects the pidfd's ioctl stands for
Linux 6.1. No real kernel of those versions was tested.

**Cost.** Work is volatile if one of its programs kills another, as `timeout` or a shell's `kill` does. On those kernels, a debugger cannot attach to a program.
Running `/bin/true` took 1.60 to 1.85 ms with a pidfd and 1.60 to 1.99 ms with ptrace, in three alternating runs on a shared machine.
