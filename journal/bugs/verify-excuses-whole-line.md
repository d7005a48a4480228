# A timing excused a stale number on its line

**Found by** the review of the known limits.

**Trigger.** One printed line has a timing and a stale value.

**Effect.** `verify` exited with 0.

**Cause.** The smallest compared item was a line.

**Fix.** Each word that only the fresh lines have is an item too. Dates and times of day are not, because libraries read
the true clock.

**Test.** The case `output text/plain` of `test_stale_item_is_named_and_stays_saved`.

**Cost.** A rounded timing that a library prints can be reported as a difference. Arrays are still judged whole.

**Open case.** A stale element of a varying array, for which no attempt is recorded: `known/known_verify_accepts_stale_array_element.py`, which is expected to fail.
