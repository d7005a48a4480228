# Open: `verify` can reject a two-valued draw

**Found by** the review of the known limits.

**Symptom.** A right checkpoint is reported as stale.

**Cause.** An item that is true with probability p is saved as true, and is false in n fresh executions, with probability p(1 - p)^n.

**Why it is open.** No fix was attempted. A stale item shows the same, so no number of repetitions separates them. A fix must record the entropy that
the cell drew, and replay it.

**Test.** `tests/known_bugs/scripts/verification/verify_rejects_two_valued_draws.py`, expected to fail.

**Cost.** There is no fix.
