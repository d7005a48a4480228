# A run received the failure of an input that it never saw

**Found by** the independent test of the core.

**Symptom.** A run began after a malformed file was corrected, merged into an attempt that had read the old content, and got its
exception.

**Cause.** A failure went to every call of an equal group, and nobody checks a failure's inputs.

**Fix.** It goes only to the calls that were waiting when the attempt was leased. The others get a new attempt.

**Test.** `test_failure_reaches_only_the_calls_that_preceded_its_attempt` in `tests/execution/test_task_queue.py`, and
`tests/execution/regressions/run_receives_failure_of_replaced_input.py`.

**Cost.** A failing task runs once more for the calls that arrived during its last attempt.
