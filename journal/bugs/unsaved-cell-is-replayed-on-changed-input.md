# A cell that an outage kept from being saved is committed without its inputs, so a restore gives another value

**Found by** an independent test of Jupyter under faults. **Open.**

**Trigger.** The store is paused while a cell that reads a file ends, and the user interrupts the wait. The store resumes. Later the file is edited,
and a new kernel runs `%recell restore`. The variable has the new file's value, with no error and no notice about the file. The control does not pause
the store.

**Cause.** `Executor.abandon_cell` keeps each variable's content digest, sets `error` without a `partial_digest`, and returns an entry with no
observations. The kernel commits it. A replay then has neither inputs nor values to compare.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/jupyter/unsaved_cell_is_replayed_on_changed_input.py`, an expected failure that depends on a race.
