# Open: a read fails after 120 s without a reachable holder

**Found by** the comparison of the promises with the manual.

**Symptom.** The read gives neither content nor a miss, against P2. Listing that under the limits of the promises is no fix.

**Cause.** The client has a timeout.

**Why it is open.** No fix is possible: no protocol gives an answer without a holder. A miss would give a saved task a second result, against P3 and
P4. An endless wait returns neither outcome, and hides a cluster that is gone.

**Test.** `tests/known_bugs/scripts/cluster/promise_has_exception.py --outage`, expected to fail.

**Cost.** There is no fix.
