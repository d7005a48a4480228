# Open: a saturated store's memory has no bound

**Found by** the [measurements of the log](../storage-log.md).

**Symptom.** Unflushed index rows accumulate while writes outpace the flush.

**Cause.** Writes do not wait for the flush.

**Why it is open.** The steps of the flush grow with the backlog, which lowered the peak but sets no bound. No attempt at backpressure is recorded.

**Test.** `test_unflushed_rows_are_bounded_while_the_flush_lags`, expected to fail.

**Cost.** There is no fix.
