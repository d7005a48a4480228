# A replay beside a thread read a later cell's variable

**Found by** the independent test of the fix that lets such replays proceed. No release had the bug.

**Trigger.** A cell reads `COLUMNS` through `shutil.get_terminal_size`, a later cell changes it, and the first is replayed beside a thread.

**Cause.** A variable without a recorded read counted as unused, but libraries' reads of login variables are never recorded.

**Fix.** Those variables always count as used.

**Test.** `tests/notebook/regressions/replay_beside_thread_reads_later_variable.py`.

**Cost.** Such a replay is refused after a change of any login variable.
