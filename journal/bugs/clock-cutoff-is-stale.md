# A cell that selects records by the present time is restored

**Found by** the review of the manual's limits.

**Trigger.** A cell counts the forecasts whose valid time is before `datetime.now()`, and the notebook runs again later.

**Effect.** The first count stands.

**Cause.** The clock is no input.

**Fix.** [The date is an input](../date-inputs.md) of work that computes with it. Within one day, the first saved result stands.

**Failed attempt.** The clock hooks of `recell verify` were installed in every process, and made user code that reads the clock volatile.
A cell that calls `datetime.now()` then executed in each run. But in a five-cell xarray notebook that times one step and stamps a history attribute,
a threshold edit executed four cells instead of one. It was undone.

**Within a day.** A later review showed that `now() - timedelta(hours=6)` and `!date -d '6 hours ago'` kept their first result.
Work is now volatile if it subtracts hours or minutes from a reading, uses its hour, or selects records by comparing with it.
A saved reading stops matching when a later cell begins to do so. The program `date` is judged by its arguments.

This rule needs evidence, so it does not fail closed. The closed form, in which every computation with a whole reading is volatile,
was not built: `helpers.log(datetime.now())` and the timers that the analysis cannot prove would execute in every run instead of
once a day, which is the failed attempt above. Other computations keep the first result of the day, and the restored cell says so.
`date +%s` is taken for a timer, because shell scripts time their steps with it.

**Test.** `tests/reruns/test_dates.py`.
