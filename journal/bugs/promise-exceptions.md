# Open: three exceptions to the promises

**Found by** the comparison of the promises with the manual. Listing them under the promises' limits fixed nothing: each is weaker than the promise.

| Promise | Exception | Why it remains |
| --- | --- | --- |
| P1: saved means durable on two machines | The embedded cluster and `--stores 1` keep one copy, so a flipped bit loses a result. It is recomputed, with an error if it differs. | One machine cannot make a copy on a second. Keeping P1 there means saving nothing. A cluster of several machines keeps it. |
| P2: a read gives content or a miss | A read fails after 120 s without a reachable holder. | A miss would give a saved task a second result, against P3 and P4. An endless wait returns neither outcome, and hides a cluster that is gone. No protocol gives an answer without a holder. |
| P5: a committed checkpoint's content is never deleted | A commit replaces its run's earlier checkpoint. After a cell is edited in a kernel, only `--keep-unused`, 14 days by default, keeps its old result. | A fix is possible, and was not attempted: keep every commit as a root. A kernel commits after each cell, so every version of every cell would stay until a prune, and fill disks and etcd's quota. |

**Test.** `history/known_promise_has_exception.py` with `--one-copy`, `--outage` and `--replaced`, all expected to fail.
