# A replaced directory is missed on read-only FUSE, or before Linux 5.11

**Found by** the review of the known limits.

**Symptom.** Within the mount's entry timeout, work is reused for the previous directory. This was derived from the design, and not observed.

**Cause.** FUSE caches the name. The call that [forces a lookup](../fresh-file-status.md) is not relied on there.

**Why it is [a limit](../limits-of-observation.md).** Every program on that machine sees the previous directory until the timeout.

**Test.** None.
