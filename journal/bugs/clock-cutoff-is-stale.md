# A cell that selects records by the present time is restored

**Found by** the review of the manual's limits.

**Trigger.** A cell counts the forecasts whose valid time is before `datetime.now()`, and the notebook runs again later.

**Effect.** The first count stands.

**Cause.** The clock is no input.

**Fix.** [The date is an input](../date-inputs.md) of work that computes with it. Within one day, the first saved result stands.

**Failed attempt.** The clock hooks of `recell verify` were installed in every process, and made user code that reads the clock volatile.
A cell that calls `datetime.now()` then executed in each run. But in a five-cell xarray notebook that times one step and stamps a history attribute,
a threshold edit executed four cells instead of one. It was undone.

**Test.** `tests/reruns/test_dates.py`.
