# A second use of a block executed its user function again

**Found by** the independent test of Dask.

**Trigger.** An edit changed `smoothed > 0.5` to `smoothed > yearly`, where `yearly` is the function's input.

**Cause.** The block was then saved, and the call was identified by the saved content instead of its digest.

**Fix.** A block that is saved only for its several uses still reaches a user function by its digest.

**Test.** `tests/dask_integration/regressions/downstream_edit_repeats_user_function.py`.

**Cost.** A first run reads such a block once more.

**Left.** A block below an inexact step still changes its form when that step becomes saved.

**Status of the open case.** `test_second_use_of_an_inexact_block_repeats_no_call` is expected to fail. A saved step counts as exact, so the blocks
below it reach the function by digest instead of by content. No attempt is recorded.
