# Telling a library's settings from its caches

## Problem

A task silently ran without its client's `units.register_offset("kelvin", 273)`, `units.unit = Unit("K")` or `string.digits = ...`. The watch saw each change.
But a memoizing call leaves the same kind of entry, and [sending them all](bugs/task-misses-library-change.md) reran a map after any call of the library.

## An error for every unsent change

The plan was to fail the submission instead. A first probe with six audited libraries had shown no false error. A second probe ran 22 notebooks with ordinary
calls of about 80 packages, and listed the changes that were seen and not sent:

| Notebooks | Unsent changes |
| --- | --- |
| 9: the core, plotting, MetPy, geopandas and cartopy, DuckDB, kerchunk, numba, astropy, Dask | None |
| 12 | 1 to 14 each: caches of bokeh, babel, pendulum, soupsieve, mistune, formulaic, polars and scikit-learn, rasterio's driver flag, `functools` caches, tqdm's `progress_apply`, and `logging.captureWarnings` |
| 1, of xclim | Not measured, because the probe's own call was wrong |

Opening one raster with rasterio would have failed every later task that uses rasterio. The rule was not built. The first probe had misled because the caches of
audited packages are listed.

## The rule: the code names what it changes

The changed objects look alike, but the code that changed them does not.

| Evidence | Tasks get |
| --- | --- |
| User code stores that attribute, or changes items of that container, and names every attribute on the path to it | Any value. If it cannot be sent, the submission fails. |
| User code names a function that returns nothing, and whose own code names the container | Plain data and the user's callables |

A function that fills a cache does so for the value that it returns, and a lazy initializer is not called by the user. The second row sends no instance, since
`connect()` would send a session with a timestamp, and no flag, since the task would then skip its own initialization.

Sending is preferred to failing, because a wrong classification then costs a rerun. A task that assigns the same name itself is never refused, so no option is needed.

The same 22 notebooks, each followed by a task that imports its libraries, now had no new setting and no error. A 23rd made about 35 common configuration
statements. It gained one setting, the replaced `ssl._create_default_https_context`, and had no error. The probe's notebooks were model-written.

## What cannot be fixed

- **Other private changes.** `calibrate()` that increments a private counter and returns it leaves the trace of a call counter. Either every such change
  reruns or fails tasks, as measured above, or none does.
- **Changes before `import recell`.** The claim was that the information is gone. That is false for assignments, which are still in the script's bytecode, and are
  now sent. It holds for a call: a comparison with a fresh import has no way to tell the call's effects from caches, and numba keeps no copy of an array that it compiled.
- **A function that a library looks up by a computed name.** Any of the notebook's functions may be meant. A task would have to depend on all of them, so that defining
  one would rerun every task. Placeholders that raise would cover executions, but not results that were saved before the function existed.
- **The order of strings that a script adds to a library's set** differs between two plain runs of that script too.

## An independent test

Twenty model-written notebooks with common configuration statements ran under both versions, then for a colleague and as scripts. None gained an error.
Own dictionaries called `cache` or `_cache` caused none either.

A function of the notebook that replaced one of a standard module, as in `json.JSONEncoder.default = lambda ...`, was not sent. It was taken for a hook of recell,
because the engine's packages include `__main__`.

The names that the audit lists as caches are not watched, so tasks missed `tempfile.tempdir = ...` and astropy's `conf.auto_download = False`.
cartopy's `config` was on that list by mistake, and is now sent.

## Assignments to listed caches

Watching those names would send every cache. Instead, the target of each statement like `a.b.c = value` in user code is resolved at the submission, and its present
value is sent if the name is listed. There is no earlier value to compare with, so a task that has the statement itself gets none, and neither does the default `tempdir`.

Sending was not enough for astropy. After the assignment was removed, the cell with the task was restored, because no change of astropy had been recorded
for the assigning cell. `ConfigItem.__set__` is now a setter.

Resolving only such statements missed `setattr`, aliases and items. Matching the stored name alone, on any object, was rejected without building it:
`self._cache[key] = value` in a user's class would send `re._cache`. The rule now follows the chains of names that the code evaluates, through its assignments and imports.

| A chain ends at | Sent |
| --- | --- |
| A module, class or instance, which may therefore be a target, an argument or an alias | Its listed attributes that the code stores on any object. If the code uses `setattr`, `vars` or `__dict__`, also those that a string names, and all public ones of the object that it passes there. |
| A listed container | Its items, if the code stores items through that chain, an alias of it, or any parameter |

My first version took `import re` itself for such a use of `re`, and the test with a `_cache` of the user's own failed.
The second sent the public names of every such module once any code used `setattr`. With `os.fsync = ...` in a local module, that included `os.supports_fd`,
so a script and a notebook no longer shared a task. The promise suite found it.
