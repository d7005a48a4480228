# Open, not reproduced: a file stayed in a handoff directory

**Found by** a rehearsal of the [promise check](../promise-check.md).

**Symptom.** One file of 4.5 MB remained at the end. The full run left none.

**Cause.** Unknown.

**Why it is open.** No trigger is known. No attempt is recorded.

**Test.** None.

**Cost.** There is no fix.
