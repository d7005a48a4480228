# Catching a task's exception hid an absent input

**Found by** the independent test of the operator's tools.

**Symptom.** At a partner without the inputs, a cell that skips failed tasks printed a total of 0, and succeeded.

**Cause.** Only the searches of successful tasks were checked, and a cell could catch that error too.

**Fix.** Under an import, a failure carries the task's searches, also through parent tasks. The submitting cell is checked against
them. Tasks that are still pending when a Jupyter cell returns are not covered.

**Test.** `test_cell_fails_if_the_error_of_an_absent_input_is_caught`.

**Cost.** An optional field in the `Failure` message.
