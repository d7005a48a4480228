# Open: changes to files that no check sees

**Found by** the review of the known issues. Each was reproduced, and its test is expected to fail.

| Symptom | Cause | Test |
| --- | --- | --- |

**Fix.** None was attempted.

**Cost.** There is no fix yet.
