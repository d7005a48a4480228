# A timing excused a stale number on its line

**Found by** the review of the known limits.

**Trigger.** One printed line has a timing and a stale value.

**Effect.** `verify` exited with 0.

**Cause.** The smallest compared item was a line.

**Fix.** Each word that only the fresh lines have is an item too. Dates and times of day are not, because libraries read
the true clock.

**Test.** The case `output text/plain` of `test_stale_item_is_named_and_stays_saved`.

**Cost.** A rounded timing that a library prints can be reported as a difference. Arrays have [their own rule](verify-excused-whole-array.md).
