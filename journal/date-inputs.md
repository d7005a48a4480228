# The date as an input

## Problem

`cutoff = date.today() - timedelta(days=30)` was restored on every later day, without a notice. So was an output named after
the date. Of the known wrong answers this was judged the likeliest, since such cells are ordinary.

The same calls are also the commonest harmless ones: a timer, a log line, a `history` attribute. Whatever makes those an input
reruns the cells before a threshold edit.

## Options

| Option | Result |
| --- | --- |
| Every reading is volatile | Tried for 0.3.0. In a five-cell xarray notebook with a timer and a history attribute, a threshold edit executed four cells instead of one. |
| Every reading makes the date an input | Not built. It has the same cost once a day, which is when a colleague arrives. |
| The date is an input unless the calling statement only prints, logs or stores the value | A prototype. It cannot judge `start = datetime.now()`, whose use is in another cell. It also missed `pd.to_datetime("today")` and `np.datetime64("today")`. |
| Return a subclass that records its uses | Not built. The subclass would reach pickles and `type()` checks, and a formatted string loses it. |
| **Hook the reading, follow its value in the syntax tree, and decide a cell's variables at each check** | Chosen. |

## Design

**The hook says that the clock was read, and where.** Names cannot: `default_factory=date.today` and `pd.Timestamp(keyword)`
have no telling call. The position of the running instruction selects the call in the source. Without a source, the reading is an input.

**The analysis lists what is harmless.** A value may pass through formatting, containers and variables, and must end in `print`, a
logger, an attribute of a dataset, or a difference of two readings. Anything else is a computation. `print(today - birthday)` is one,
although it only prints: the first draft of the rule let any subtraction pass as a duration. If a function returns the value, the analysis
continues at its caller on the stack, so `get_today()` in a local module is judged anew for each use.

**A cell's global variable is judged when the cell is looked up**, not when it executes. Judging it at execution would be stale once
a later cell is edited from `print(today)` to `select(today)`. The observation therefore names the call, and a check that finds
another date analyzes the present notebook. A check on the same day needs no analysis to succeed. Uses count until a statement rebinds
the name, because `start` is as often a timer as the first day of a period.

A kernel knows later cells only from the saved file. Without one, every such reading is an input. If an unsaved cell computes with a
value that was restored as a stamp, the kernel says so. Its state is then that of a kernel left running overnight.

**Tasks follow the same rule.** The alternative was that tasks never depend on the date, which keeps a stamped map from repeating but leaves a task's own
cutoff wrong. The analysis already exempts stamps, so nothing is gained by that. A task that returns a date counts as computing, since its
consumers are unknown. If `TZ` is unset, it records its worker's UTC offset: a client in another zone would otherwise reject each fresh result for hours.
The first version also rejected the fresh result of a task that had run past midnight, and executed it again. The call that started it now accepts it.

**An import keeps the author's date only while the site lacks an input.** Executing would fail there. With the inputs, the partner gets today's answer.

**`time.time()` had the opposite default** until [it gave stale answers](bugs/date-reading-is-not-observed.md). `self.start = time.time()` and deadline loops are far more common than cutoffs, and the
analysis cannot follow them. It counts only once it is converted to a date, or an age or a file's time is subtracted.

## What was needed to hook it

- `datetime` is immutable, so its class methods are replaced in the type's dictionary.
- numpy parses `"today"` in C. Searching code for the literal would miss a variable, and would need a search in cells, modules and tasks.
  `datetime64`'s `tp_new` slot is replaced instead.
- pandas reads the clock for reasons of its own too. Its reading counts only if one of its frames holds `"today"` or `"now"`.
- A Python wrapper is bound as a method, which would break `logging.Formatter.converter = time.gmtime`. A callable object is not, but the
  serializer and the library watch treat it differently from a function. The wrapper drops the bound instance instead.
- time-machine overwrites a pointer in each C function of the clock, without checking the type. With the wrappers its clock did not move, and Python crashed at
  the next collection. The original functions are now in place while it patches and unpatches. freezegun needed nothing.
- With and without the hooks, 29 expressions on `np.datetime64`, `datetime` and `time` were compared on Python 3.11 and 3.13, including pickling, subclasses, numba and reference counts.
  A warning of `np.datetime64` or `utcnow` now names recell's file, and `np.datetime64.__new__(int, ...)` no longer raises. Nothing else differed.
- A wrong guess: that the hooks would not disturb the shifted clock of `verify`. It identifies user code by the calling frame, and took the new wrappers for a library.

The digests of `time.time`, `time.strftime`, `datetime.now`, `date.today` and `np.datetime64` are the same with and without the hooks.

## Cost

Nanoseconds per call, the best of 7 runs of 100,000, on a shared machine:

| Call | No hook | Between observations | User code in an observation |
| --- | --- | --- | --- |
| `time.time()` | 105 | 198 | 1,464 |
| `datetime.now()` | 350 | 949 | 3,118 |
| `np.datetime64("2020-01-01")` | 296 | 1,567 | 1,400 |

Each call site is analyzed once. `tests/reruns/test_main_job_gate.py` has timers, a log and a history attribute, and executes the same cells on the next day as on the first.

## Ordinary idioms

An independent test wrote 50 model-written timer and stamp idioms, one in each cell, and ran them on the next day. 25 executed, and 5 still do. Release 0.3.0 has no
date input that would execute any. In a task, each would have repeated the whole map daily. The first analysis was too literal in four ways:

| Cause | Example | Rule now |
| --- | --- | --- |
| Both operands of a duration had to be the same text | `dt.datetime.now()` and `datetime.now()`; `last = now`; `.replace(microsecond=0)` | An operand is a reading if each of its definitions is one, through variables, parameters and `self`. |
| It stopped at a call, and at a global inside a function | `log(f"{now}")`; `def get_elapsed(): return now() - START` | It follows arguments and results of the notebook's undecorated functions. A reading in a function is judged at each check, like a top-level one. |
| Any later use of the name counted | `for start, end in periods` below a timer named `start` | A loop, a comprehension or an assignment that always precedes the use hides the reading. |
| Few destinations were known | `tqdm.write`, a title, `file.created` of netCDF4, a dictionary of attributes | These take text only, so `text(...)` of SQLAlchemy, which has one argument, is still a computation. |

Code outside a class or module can load `self.start` or `START`, and the analysis cannot see it. Such a variable is therefore a stamp only with evidence
that it is a timer: visible code subtracts it from another reading, and computes nothing else with it. `self.end = date.today()` stays an input.

`time.time() - MAX_AGE` was stale, because `time.time() - start` has the same syntax. Their values differ: the hook now looks at the variable,
and a number from 60 to 10^9 is an age. A timer's initial 0 is none.

A second test found three more stale cases in the syntax trees. Each is now an input: a subclass that computes with its base class's timer,
`time.time() - timedelta(days=30).total_seconds()`, and an age or a file's time that is assigned after the reading, when the hook cannot see its value.

## Records of provenance

A stamp in a JSON or text file, in a task's result or in a list still executed once a day, so a map that only recorded when it ran was repeated daily.
Release 0.3.0 reused it. A file may also be the configuration of a model run, and nothing in the call tells the two apart. The value does: a
*timestamp*, which is text with minutes or seconds, differs at every reading. No daily execution reproduces it, and it is rarely meant as a cutoff.

| Option | Needless reruns | Stale answers |
| --- | --- | --- |
| Every stored reading is an input | Each stamped map, daily | None |
| Tasks never depend on the date | Stamped cells | Every cutoff in a task |
| A timestamp is never an input unless it is sliced, parsed or compared | Fewest | `sel(time=slice(None, now().isoformat()))`, a query, an API's `end=` parameter and a timestamped file name. The parsing is in a library, where the analysis cannot see it. |
| **A timestamp may also be written to a file or returned by a task. Any unknown call still computes.** | Those below | A timestamp that is read back from the file or the result |

Only the first and the last were built. The third gains a table of log rows and a local module's `write_provenance`, but the first six cases of
`test_timestamp_that_selects_data_or_loses_its_time_is_a_computation` are what it would get wrong. The last option leaves them inputs.

- The hour alone does not make a timestamp, because `%Y%m%d%H` names a forecast cycle. Nor does a reading that was shifted, rounded or cut to its date.
- Only content counts. `table.write(name)` and `joblib.dump(model, name)` take a file name, so `write` needs a receiver from `open`, and `dump` its first argument.
- The analysis tracks literal keys, because `result["mean"]` is the usual next use of `{"mean": ..., "created": ...}`.
- A wrong guess: that `yaml.safe_dump` only formats. With a stream it writes, and a date passed as a stamp. Running each stamp's test again with a date found that.

**Still stale:** a timestamp in a model's configuration file, or one that a consumer takes from a task's result as a cutoff, keeps its first value, as in 0.3.0.

**Still executes daily:** a stored date without the time, a `datetime` object in a result, and a timestamp that goes to another call, such as `pd.DataFrame` or a local module's function.

## The time of day

A cutoff of `now() - timedelta(hours=6)` is stale until midnight. The analysis could make it volatile, so the argument that this is
undecidable no longer holds. But its value differs at every reading, so nothing after it would ever be reused, and each stamp that
still executes daily would have that effect too. Within a day the reading is treated like an unseeded random number: the first saved result stands,
and the restored cell says which time it keeps.

## Tests

`tests/tracing/test_date_flow.py` and `tests/reruns/test_dates.py`. `TZ` is an input, so they change the date through the zone file that it names.
Python refuses offsets of 24 hours or more, which limits them to two dates, and the UTC date never changes in them.

## Unix times in later cells, attributes and items

`now = time.time()` left no observation, so a later cell's `date.fromtimestamp(now)` kept the first date. A Unix time that a cell assigns to a global
variable is now observed and judged at each check, like `datetime.now()`. It keeps its opposite default: it is a timer unless some version of the notebook
converts it to a date or subtracts an age. A kernel without a saved notebook therefore still restores `t0 = time.time()`.

`time.time() - config.MAX_AGE` has the syntax of `time.time() - self.start`, so the syntax tree cannot decide it. The hook now resolves attributes and items
in the calling frame, without executing user code, and applies the range of ages to the value. The test of the syntax tree alone was replaced by one that runs cells.

That left an age from a property or a call, an attribute that a *later* cell subtracts, and a time in a container. An unknown subtrahend now counts as an age, unless
the notebook stores a reading under that key. A stored time is followed to every item or attribute with its key. `time.time() - get_start()` thus executes once a day.

**Readings by programs, native code and libraries are a limit.** Native code, such as `date` or numpy's parser of `"today"`, calls `time` in the vDSO, which makes no
system call. Seeing it would not help: `cdo` reads the clock for its history attribute exactly as `date` does for its output, and a library for a timeout exactly as `arrow.now()`
does. Only the use of the value tells them apart, and that is in code that cannot be followed. Counting them all is the first option above, which reran the main job.
A search for the literal `"today"` or the program `date` would be a guess from names, and would not close the class.

Considered for a handler's `baseFilename`, and not built: making its reader volatile. A `get_logger` function commonly compares that path to avoid a second handler,
and each cell that calls it would execute in every run. The path has to become a dependency of its reader alone.
