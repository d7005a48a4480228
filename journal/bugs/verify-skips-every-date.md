# `verify` passed a stale date beside a timing

**Found by** the independent test of notebooks.

**Trigger.** A line had a stale date and a duration that varies.

**Cause.** Every word that looked like a date was skipped, so that the dates in log lines raise no alarm.

**Fix.** Only a time of day, or a date within a day of today, is skipped. The script's other case, the tasks of a subprocess, is
still open and was not attempted.

**Test.** `tests/verification/regressions/verify_passes_stale_result.py`.
