# A date in a variable was restored although a later cell computed with it

**Found by** the independent test of notebooks.

**Trigger.** The later cell reached `today` through `%run`, or through `query` with a condition in a variable.

**Cause.** Only the string literals inside such a call were searched for the name.

**Fix.** Code that the syntax tree lacks counts as a use of every earlier reading, unless that reading is a proved timer.
Counting timers too would have executed a timed cell daily in any notebook with a later `%run`.

**Test.** `tests/tracing/regressions/date_variable_in_later_cell_is_stale.py` and `tests/tracing/test_date_flow.py`.
