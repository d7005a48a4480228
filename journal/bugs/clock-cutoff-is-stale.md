# A cell that selects records by the present time is restored

**Found by** the review of the manual's limits. This bug is open.

**Trigger.** A cell counts the forecasts whose valid time is before `datetime.now()`, and the notebook runs again later.

**Effect.** The first count stands.

**Cause.** The clock is no input.

**Why it is not fixed.** The clock has a new value at every read, so a cell that depends on it can never be restored.
Whether the value reached a result cannot be decided from outside either: `start = datetime.now()` before a long fit
and a cutoff are the same call, and both reach a variable or an output. Making each reader volatile would therefore
execute every cell that times itself or stamps a history attribute, in every run, and a partner without the inputs
could not run such a notebook at all. That contradicts the rule that the first saved result stands for clocks and
unseeded random numbers. Making the date an input has the same cost once a day, and leaves this case wrong.

**Failed attempt.** The clock hooks of `recell verify` were installed in every process, and made user code that reads the clock volatile.
A cell that calls `datetime.now()` then executed in each run. But in a five-cell xarray notebook that times one step and stamps a history attribute,
a threshold edit executed four cells instead of one. It was undone.

**What works.** Read the cutoff from a parameter, a file or an environment variable, or use `recell invalidate`.

**Test.** `known/known_clock_cutoff_is_stale.py`, which is expected to fail.

**Cost.** There is no fix.
