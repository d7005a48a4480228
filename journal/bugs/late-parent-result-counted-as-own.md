# A paused worker's parent task answered a run with an invalidated result

**Found by** the independent test of the core.

**Symptom.** After `invalidate`, a run committed the new value beside a parent's result of the old one, which a resumed worker had
reported.

**Cause.** The queue marked the entry as the call's own execution whichever worker reported it, so the client did not check its
nested results.

**Fix.** An entry from a worker other than the claimant counts as merged.

**Test.** `test_result_of_a_lost_worker_counts_as_merged` in `tests/execution/test_task_queue.py`. The scenario with a paused
worker passed too.

**Cost.** The client checks the nested results of such an entry, and the parent executes again if they are gone; not measured.
