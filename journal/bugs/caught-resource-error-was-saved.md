# The fallback for an exhausted resource was saved

**Found by** the independent test of limits.

**Symptom.** Under `ulimit -v`, `-n` or `-u`, a task with `except Exception: return None` saved None for every later run, also on workers without the limit.

**Cause.** Only EIO and ESTALE were noticed when caught, and only in tasks. EMFILE counted only for `open`.

**Fix.** Creating such an error makes the cell or task volatile ([design](../interrupted-work.md)). The first run still shows the fallback, with that reason.

**Tests.** `caught_resource_error_is_saved.py`, and `test_work_that_catches_the_exhaustion_of_a_resource_executes_again`.
