# Open: the embedded cluster and `--stores 1` keep one copy

**Found by** the comparison of the promises with the manual.

**Symptom.** A flipped bit loses a result, against P1. It is recomputed, with an error if it differs. Listing that under the limits of the promises is
no fix.

**Cause.** Such a cluster has one store node.

**Why it is open.** No fix is possible: one machine cannot make a copy on a second, so keeping P1 there means saving nothing. A cluster of several
machines keeps it.

**Test.** `history/known_promise_has_exception.py --one-copy`, expected to fail.

**Cost.** There is no fix.
