# Open, not reproduced: supervisor processes outlived their runs

**Found by** test runs.

**Symptom.** Two supervisor processes remained after their runs had ended.

**Cause.** Unknown.

**Why it is open.** No trigger is known. No attempt is recorded.

**Test.** None.

**Cost.** There is no fix.
