# Four ways to read the date were no inputs

**Found by** the independent test of notebooks.

| Trigger | Cause | Fix |
|---|---|---|
| `time.time()` as an argument, or in a sum | A use that the analysis could not follow counted as a timer. | It is a computation, unless the whole notebook shows it to be harmless. |
| `"today"` in a column that pandas parses | The keyword was searched only in strings and lists. | Each `Timestamp.now` of pandas counts. It passes an argument to `datetime.now`, which pandas's other readings do not. Searching the column at each reading would be quadratic. |
| `date.today()` under joblib | A pool's process has no hooks. | A pickled function that names a reading stands for all readings in the notebook's functions. |

**Cost.** A Unix time that is passed to a library or a local module, as in `helpers.report(start)`, or that names a file,
executes its cell once a day. `datetime.now()` already did.

**Still unobserved.** A local module's function that a pool receives by name.

**Test.** `tests/reruns/test_dates.py` and `tests/tracing/test_date_flow.py`.
