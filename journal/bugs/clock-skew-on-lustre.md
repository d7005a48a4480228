# A change can be missed if clocks are over 5 minutes apart on Lustre

**Found by** the review of the known limits.

**Symptom.** A rewritten file can keep its recorded signature. This was derived from the design, and not observed.

**Cause.** Each writer uses its own clock, and the [rule for trusting a signature](../fresh-file-status.md#clock-skew) allows 5 minutes of skew.

**Why it is [a limit](../limits-of-observation.md).** Without that rule, each file would wait up to 2 s.

**Test.** None. Lustre is untested.
