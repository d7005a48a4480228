# Open: a very slow worker holds up its cell

**Found by** the review of the known limits.

**Symptom.** The cell waits for that worker while others are idle.

**Cause.** A task gets a second attempt only after a failure, a timeout or the end of its worker's heartbeats.

**Why it is open.** A second attempt for slow tasks was built, measured and [removed](../stragglers.md), without a degraded machine. The queue cannot
tell a slow machine from a long task, and a second attempt repeats appends. Nothing else was attempted. `timeout` with `retries` covers the case.

**Test.** `test_task_of_a_slow_worker_finishes_on_an_idle_worker`, expected to fail. A blocked first attempt stands for the slow machine.

**Cost.** There is no fix.
