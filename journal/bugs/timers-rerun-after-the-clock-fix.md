# Ordinary timers and log lines executed again

**Found by** the independent test of the change that [made an unfollowed `time.time()` a computation](date-reading-is-not-observed.md).
It ran 65 model-written idioms, each in its own notebook, again on the same day and on the next. 37 executed more often than before that change, 9 of them in every run.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| `started = datetime.now().time()`, only printed | Every run | The cell's own analysis made it volatile, although it cannot follow a global. | The notebook's analysis decides if it has the call. |
| `is_late = datetime.now() > deadline`, `time.time() - 60 > last` | Every run | They were taken for cutoffs. | A comparison of values that all come from the clock is none. |
| `self.time = time.time()` with `dataset.time` in any cell, or a timer named `start` that is bound again | Daily | Every load of that name was taken for the timer. | Such a load is only a possible use. An age or a date counts there, and any other use only without a duration. |
| `helpers.report(start)`, a method, a constructor or a lambda, also in a task | Daily | The callee was unknown. | Its source is found, and must subtract the time from another timer. |
| `while time.time() < deadline` with a parameter | Daily | A call in a condition had no name, so the notebook was not consulted. | The condition names it. |
| A printed stamp before `frame.query(f"tas > {threshold}")` | Daily | Any computed query counted as a use. | An f-string counts only if some literal has the `@` of a reference. |

A first version took every subtraction in a callee for a duration. That would have restored `get_cutoff(time.time(), age)`.

**Risk.** A timer that also selects data is missed if the selection reaches it through another object's name, or through a variable with other bindings.

**Still executed.** In every run: `helpers.log(datetime.now().time())`, a stamp that is shifted by hours and stored, and a pool's function
with the string `"time"` if any function of the notebook subtracts hours from `time.time()`. Daily: a timer in a returned tuple, in a file name or advanced by `+=`,
`date +%F` in a log line, and a printed stamp before `tree.query(points)`.

**Test.** `tests/reruns/test_dates.py` and `tests/tracing/test_date_flow.py`.
