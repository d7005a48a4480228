# Watching every program with ptrace changed what programs do

**Found by** the independent test of the fix for interrupted work. It was a regression of that fix.

**Symptom.** A pipeline's writer passed on a fraction of its output after an ignored SIGCHLD or SIGWINCH, a program built with `-fsanitize=address` failed, and a logout under `nohup` made a cell volatile.

**Cause and fix.** Programs on Linux 6.15 and later are watched by a pidfd again, and an ignored signal does not count. The [design](../interrupted-work.md) has the reasons, and what stays open under ptrace.

A server to which its launcher forwarded the cell's own `terminate()` made the cell volatile too. A handled signal is now exempt once the work has sent that signal to one of its programs.

**Tests.** `stopped_server_reruns_cell.py`, `ignored_signal_truncates_program_output.py`, `sanitized_program_fails_in_cell.py` and `ignored_hangup_reruns_cell.py`.
