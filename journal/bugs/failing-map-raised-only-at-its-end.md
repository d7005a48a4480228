# A map whose calls all fail raised only at its end

**Found by** the independent test of [the order of leases](../lease-count.md), before its release.

**How it showed.** On 19 workers, `result()` of 8,000 calls that each raise after 0.05 s raised after 22 and 23 s, when 7,614 and 8,000 had run.
With leases in order it took 5.6 and 6.9 s.

**Cause.** `result()` raises once the first 1,024 calls have ended. Each worker starts in the middle of its part of a large map, so the first calls
run last. Only a small result ended that order, and a failure has no result.

**Fix.** A queue leases a lane in order once one of its calls has failed. The same map then raised after 5.5 s twice, when about 1,300 calls had run.

**Test.** `test_map_is_leased_in_order_after_its_first_failure` in `tests/execution/test_lease_count.py`.

**Cost.** After a failure, that queue no longer places the map's neighbouring results on one worker.

**Not fixed.** A single failure among large results is still raised late, because its call may run last and the other queues do not hear of it: after 11 s
instead of 4 s for the first of 2,000 calls. A loop over such results also starts late: after 9 s instead of 2 s for 60,000 calls that take 20 s.
