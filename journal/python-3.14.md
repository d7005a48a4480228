# Python 3.14 and 3.15

## Problem

conda-forge installs 3.14 or 3.15 by default, and recell refused both. With the bound lifted, 14 of 498 tests of tests/fingerprint failed on 3.14.
The worst difference failed none of those: recell read a word of each dictionary that no longer counts its changes.

| Change in Python | What relied on it | Now |
| --- | --- | --- |
| Dictionaries have no version tag | Finding a task's changes to libraries and to its globals, and a cell's writes to the namespace | See below. The namespace's write log always says "any name", which was its fallback. A task's plain globals are compared by address. |
| New opcodes for small integers, common constants, borrowed locals and subscripts | Eleven analyses of bytecode | One module maps them to those of 3.13. No analysis changed. |
| Annotations are evaluated on first use, by a function that holds the class's own dictionary | Saving classes and functions | They are evaluated when saved, as earlier versions did at the definition. If that raises, they are saved as text. |
| A local that is passed to a call may not count as a reference | `sys.getrefcount` against a constant | One of the nine uses passed a local. The others pass a temporary, or calibrate themselves. |

## Detecting changes without version tags

After every task, a worker compares the state of the libraries that it has imported. No-op tasks a second in a map of 20,000 whose function names
the library, on 2 workers. Two runs each, on a shared machine at a load of 20 to 30, with other library versions on 3.11.

| Method | No library | numpy | xarray |
| --- | --- | --- | --- |
| 3.11: one version tag for each dictionary | 26,200; 26,900 | 14,500; 13,300 | 9,600; 10,200 |
| 3.14: list the keys and values, and compare their addresses | 20,600; 16,200 | 3,800; 2,300 | 520; 440 |
| 3.14: **compare the tables' memory** (`dictionary_images.py`) | 27,000; 23,500 | 9,900; 8,000 | 2,100; 2,100 |

Listing touches every object to count a reference. Joining views of the tables touches none. A task with xarray still costs about 1 ms
on 3.14, against 0.2 ms. That matters only for tasks of a few milliseconds.

Dictionary watchers would cost nothing for an unchanged dictionary. They were not built: their callback must be native. One made with ctypes would
run Python code, and let other threads run, in the middle of a dictionary's update.

## Independent test

The README's installation in a new conda-forge environment got Python 3.15.1, numpy 2.6.0 and xarray 2026.12.0. pip compiled blosc, which had no wheel.
The demo's edit restored cells 1 to 8 and replayed none. On 3.14, tasks changed their globals or a library in 16 ways, 40 tasks each on one worker.
The outcomes equalled those of 3.11: 15 were isolated, and a write into a library function's `__kwdefaults__` reached the next task. A task that names that field or `__defaults__` now ends its process.

### Lazy imports

On 3.15, replays of cells that plot or rewrite a dataset were refused. The refusals were only the symptom: those cells should not have been replayed at all.
`sys.lazy_modules` lists the unresolved lazy imports, and Pillow, packaging and the standard library have some. Resolving one counted as a change to the interpreter,
which is replayed before any later cell, however expensive. The set is now a known cache. `tests.audit` had not shown it, because native code changes it.

### The fork server

3.14 starts a pool's workers from a fork server. A function of the notebook is then not found, under ipykernel too, so the tests that need a fork now ask for one.
With functions of a local module, there were three faults:

| Fault | Cause | Now |
| --- | --- | --- |
| A stale answer after an environment variable changed | Variables and packages of a subprocess counted only for work that executed a program. The server is executed once, by the first cell. joblib had the same fault on every Python. | `tracing/hooks/pool_inputs.py`: work that reaches a pool inherits its program, and the variables and imports of the pools' earlier work. The last two are needed because joblib's workers import a module once. |
| The first cell with a pool depended on all names in its directory | 3.14 appends `sys.argv` to the server's command line, and a `.py` there made the server look like a script. | Those arguments are left out. |
| A later cell depends on all names, if the directory changed after the server had listed it | The import system lists it again with one `stat` and one `open`. | Open. User code makes the same calls, so telling them apart needs a hook inside the worker. |

The joblib test later failed in 3 of 17 runs: a cell missed an upgrade of a library that the pool had imported. Its saved time of 45 ms showed that something
else had started the pool. Staged work passed on nothing, because a task's pool ends with the task, but a replay is staged too. A notebook that forces that replay
was stale at once. A replay now passes its pool on like a cell. Beside a busy thread a replay has no log, which was stale too; if such a replay
reaches a pool, the later cells of that process that reach one are volatile.

I first followed the server's children as new interpreters, which also removed the listing on 3.11. On 3.14 they inherit the server's listing,
so their first search-like calls could be the user's own. I dropped that.
