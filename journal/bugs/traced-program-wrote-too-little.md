# Watching every program with ptrace changed what programs do

**Found by** the independent test of the fix for interrupted work. It was a regression of that fix.

**Symptom.** A pipeline's writer passed on a fraction of its output after an ignored SIGCHLD or SIGWINCH, a program built with `-fsanitize=address` failed, and a logout under `nohup` made a cell volatile.

**Cause and fix.** Programs on Linux 6.15 and later are watched by a pidfd again, and an ignored signal does not count. The [design](../interrupted-work.md) has the reasons, and what stays open under ptrace.

**Tests.** `ignored_signal_truncates_program_output.py`, `sanitized_program_fails_in_cell.py` and `ignored_hangup_reruns_cell.py`.
