# Open: two exceptions to the promises

**Found by** the comparison of the promises with the manual. Listing them under the promises' limits fixed nothing: each is weaker than the promise.

| Promise | Exception | Why it remains |
| --- | --- | --- |
| P1: saved means durable on two machines | The embedded cluster and `--stores 1` keep one copy, so a flipped bit loses a result. It is recomputed, with an error if it differs. | One machine cannot make a copy on a second. Keeping P1 there means saving nothing. A cluster of several machines keeps it. |
| P2: a read gives content or a miss | A read fails after 120 s without a reachable holder. | A miss would give a saved task a second result, against P3 and P4. An endless wait returns neither outcome, and hides a cluster that is gone. No protocol gives an answer without a holder. |

**Test.** `history/known_promise_has_exception.py` with `--one-copy` and `--outage`, both expected to fail.

**Cost.** There is no fix. The table says what each would give up.
