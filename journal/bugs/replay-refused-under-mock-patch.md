# A kernel refused a replay under `mock.patch`

**Found by** the review of replays.

**Symptom.** A read by a computed name inside `mock.patch` raised ReplayError.

**Cause.** The replay would have called the mock.

**Fix.** The functions that the running cell has replaced in modules and classes are put back during the replay. It is still refused beside a thread, which would
miss the patch, or if it replaces the same function.

**Test.** `test_replay_does_not_call_the_mock_of_the_running_cell` and `test_patch_that_outlasts_a_replay_stays_recorded` in `tests/notebook/test_kernel_replays.py`.

**Cost.** A replay swaps each replaced function before and afterwards; not measured.
