# Open, not reproduced: 7 of 240 answers were wrong in a simulated day

**Found by** the [simulation of a group](../group-day.md).

**Symptom.** Seven answers failed their check, all after a second generator had started.

**Cause.** Unknown. Two runs then shared a notebook file and an answer file, which would explain it.

**Why it is open.** An attempt to reproduce it on one machine failed, so no fix was attempted.

**Test.** None.

**Cost.** There is no fix.
