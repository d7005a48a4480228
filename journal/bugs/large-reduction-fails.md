# A reduction over many small results failed, or expired each worker

**Found by** the independent test of limits.

**How it showed.** Over 2 GiB of results below 128 KiB failed with EINVAL. With a million results, each worker in turn sent no heartbeat for 8 s and lost its claims.

**Cause.** The worker listed, fetched and encoded all small inputs in single steps of its event loop, and sent them in one write.

**Fix.** It handles them in parts of 8 MiB, each encoded as soon as it has arrived, and sends the parts as the task process reads them. The cache used to keep
the inputs of the latest request whatever their size. Bounding it alone would have made every lease of a map with a large keyword fetch them again,
so the latest lease's parts stay for 10 s.

**Test.** `tests/execution/regressions/reduction_over_2_gib_fails.py`, the tests of parts in `test_input_cache.py`, and
`test_worker_lists_the_inputs_of_a_large_reduction_in_separate_loop_steps`. The script with a million results passed once, and needs too much memory and time to keep.
