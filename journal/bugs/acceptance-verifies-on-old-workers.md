# `accept-environment` compared the old version with itself

**Found by** the independent test of notebooks.

**Trigger.** The workers still had the old version of a package that a task reaches only through an import inside a library.

**Cause.** An ordinary attempt is checked against the client's versions. A sampled attempt was compared without that check.

**Fix.** A sampled attempt that used another version is discarded, and the task then requires the client's versions of its worker.

The script first passed for a wrong reason, an `ImportError` in the fix, so it now also rejects a traceback.

**Test.** `tests/verification/regressions/acceptance_verifies_on_old_workers.py`.
