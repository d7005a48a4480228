# A delayed catalog request took effect a second time

**Found by** the independent test of the cluster under faults, with three scripts that pause a store node while it holds a request.

**How it showed.** The client repeated the request at another node and went on. When the paused node resumed:

- a finished `recell delete` dropped a checkpoint that was committed afterwards;
- a request to open a session moved the live session to a later GC epoch, so `gc` deleted a running script's results;
- a finished export's pin came back, and the next export to that path wrote the outdated checkpoint.

A delayed commit could likewise recreate a deleted name, and a delayed unpin remove a later pin. A second independent
test showed the former on real processes, and also a pin whose write was delayed inside an etcd follower.

**Cause.** The transport repeats every catalog request as if it were idempotent. These were idempotent only if nothing
else happened between the two copies.

**Fix.** Every change belongs to a session. The transaction that applies it requires the session's record, and stores the
request's number and response there. A copy finds either that number or no session. Prune, pin and unpin each open a session of
their own, which does not hold back GC. Opening a session never overwrites one. A delayed opening can still recreate a closed
session, so the store node adds a nonce that no earlier request carries.

**Rejected.** Letting the store node choose the session id needs no nonce, but each lost response would leave a session that
holds back GC for 60 s.

**Test.** `tests/gc/test_repeated_requests.py`; all ten cases fail on 0.2.0.

**Cost.** Prune, pin and unpin take two more coordinator transactions, and one client's commits take turns. Not measured.
The request messages changed. Session records have three new fields with defaults.
