# A random element excused the stale ones of its array

**Found by** the review of the known limits.

**Symptom.** `verify` exited with 0 for an array with one stale and one random number.

**Cause.** An array was compared by its digest.

**Fix.** In a cell with unseeded draws, a small array or table is also compared by element. An element is stale if it differs from the saved one
and is equal in all nine executions. Among thousands of discrete draws some do that by chance, so the rule applies only while the same elements differ each time.

**Test.** The cases `variable array` and `variable table` of `test_stale_item_is_named_and_stays_saved`, and `test_elements_that_repeat_by_chance_are_explained`.

**Cost.** Each execution loads the differing arrays of up to 1 MB. An array with a single discrete draw among continuous ones can give a
[false alarm](verify-rejects-two-valued-draws.md), as that draw would in a variable of its own.

**Open case.** Other containers and larger arrays: `test_stale_element_of_a_varying_list_is_found`.

**Status of the open case.** Those values are still compared by their digests. No attempt is recorded.
