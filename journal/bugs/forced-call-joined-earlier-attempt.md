# A forced call took the result of an earlier attempt

**Found by** the independent test of the core.

**Symptom.** A killed run's task had read an unobserved input. The user corrected it and forced the cell, which saved the old
value.

**Cause.** `%%recell force` discarded only the results that were saved before the call.

**Fix.** A worker marks each result that it computes for a forced execution. A forced call that is answered by another call's
attempt, or by the index, discards the unmarked results and is looked up again. These markers replace those of handled calls.

**Test.** `tests/execution/regressions/call_joins_attempt_of_killed_run.py`.

**Cost.** The forced call waits for the earlier attempt before it executes; an interrupt kills that attempt if no other call
waits. A forced batch makes one more lookup, and each of its reports one more commit. Not timed.
