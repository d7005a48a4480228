# Deep memoized recursion stalled

**Found by.** The independent stress test.

**Symptom.** `count_steps.map([40, 90])` of a recursive task did not finish in 200 s.

**Cause.** The delay before a worker accepts a task below its depth bound grew with every such task, also along one chain of calls.

**Fix.** The delay grows with the number of such tasks at one depth.

**Test.** `test_stall_delay_does_not_grow_along_a_chain_of_calls` in `tests/execution/test_slots.py`.

**Cost.** None known.
