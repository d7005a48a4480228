# Each overload of the file system quarantined two healthy workers

**Found by** an xarray first run on 400 workers.

**How it showed.** Two workers got no tasks for 30 s, because a task "was blocked in a file operation" there and not on another worker.

**Cause** (read from the code; the count matches). One stall suffices while at most two machines have had one, which is true of the first two in any overload.

**Fix.** The queue withdraws such a fault once over a tenth of the machines have stalled, and the worker's quarantine and probation end. The quarantine still
begins: waiting for further stalls first would leave a hung worker its tasks for that long. It was not repeated on real machines.

**Test.** `test_first_stall_of_an_overload_is_withdrawn_once_others_follow` and `test_withdrawal_ends_only_a_quarantine_that_one_stall_began`.
