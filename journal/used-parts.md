# A task's identity covers the parts that it can observe

## Problem

Notebooks keep their parameters in one `config` dictionary. The expensive task reads `config["window"]`, and the last cell
`config["threshold"]`. The whole global was in the task's fingerprint, so the main job's edit executed every task again. So did a
corrected docstring. Both had expected failures in tests/reruns/test_needless_reruns.py.

## Options

| Option | Outcome |
| --- | --- |
| Observe the entries while the task runs, through a `dict` subclass | Not built. Native code reads a subclass without calling its methods, so a read can be missed, and `type(config) is dict` changes. |
| Observe `__doc__` by replacing the descriptor of the function type in task processes | Not built. Each such observation must be validated against one definition, whereas all others are validated against the client. Parents and cells merge their tasks' observations, where that definition is gone. `np.vectorize` and every decorator read the docstring anyway. |
| Send the task only the selected entries | Not built. A read that the analysis misses would make `config.get(key)` return its default in the first run. Functions among the arguments also share the task's globals only if those are equal. |
| **Prove from the source which parts are reachable, omit the others from the identity, and send everything** | Chosen. A missed read can only make a later result stale, and the proof fails towards "all of it". |

The proof uses the syntax tree, not bytecode as `path_flow.py` does. Following `load(path, config)` into `load` needs the stack there, and the
opcodes change with each Python. The source counts only if it compiles to exactly the function's code.

A use is a chain of literal subscripts, `get`, `in` and attributes. It may end in a call, or as an argument of another of the user's
functions, where it continues. Everything else observes the whole value that the chain has reached. A function that is only called
encodes as it would without a docstring, byte for byte, so adding one costs nothing either. A task with nothing to omit keeps its fingerprint.

Nothing is omitted if:

- the task also reaches the dictionary whole, since `alias["scale"] = 5` changes `config["scale"]` only if both are one object;
- its code can evaluate a computed string or a formula, reads `globals()`, or imports a module at run time, all of which run code that was not analyzed;
- it uses a library that [may read its caller's frame](partial-reads.md#functions-tasks-and-nested-entries).

A Dask task's function counts as only called if it is the task's one opaque function. With two, one may be the other's argument.

## Arguments stay whole

I meant to narrow `process.map(paths, config=config)` too. That is wrong. Equal calls share one result, so users tell samples apart by an argument,
and `simulate.submit({"member": index, "steps": 10})` need not read `member`. Narrowing would give an ensemble one member. Values cannot
tell an edit from a replicate. Ranking such calls once they turn out random would execute each twice, and misses native generators.
A global that a task does not read never told calls apart, so globals have no such problem.

## Cost

CPU time of `snapshot_function` for an unchanged function, as in a loop of `submit`. Two runs each, on a shared machine.

| Function | Before | Selecting at every call | Selecting only when the whole digest changed |
| --- | --- | --- | --- |
| No globals | 141, 143 µs | 222, 186 µs | 210, 193 µs |
| A docstring | 138, 142 µs | 438, 432 µs | 192, 203 µs |
| One of two entries | 164, 167 µs | 480, 562 µs | 258, 260 µs |
| That and an array of 80 MB | 22, 23 ms | 45, 48 ms | 25, 24 ms |

The last column was measured at a higher load, and its calls run no new code. My first version copied and compiled a module once for each
function with a docstring. It now does so once for the module.

## What independent testing found

About 70 functions were compared with plain Python before and after an edit, and 17 notebooks ran for an author and then for a colleague or a Jupyter kernel:
maps, nested tasks, returned closures, delayed calls, array and dataframe blocks, a Client and local modules. No ordinary one was stale.

| Finding | Rule |
| --- | --- |
| Regression: with a docstring on `lab.reading.read`, the task depended on all of `lab.figures`, of which it called one function | A submodule of a stand-in gets a stand-in too. |
| `class CFG: threshold = 28`, and instances of plain classes, counted whole | They are records like dataclasses. |
| Any `frame.query("a > 0")` or `model.eval()` disabled the selection | A literal expression only makes its own words whole. |
| Stale: a function in a class body shadowed the global that the analysis followed | Such definitions count as bound names. |
| A named tuple among the globals failed with `NameError`, also in 0.3.0 | It is built with `tuple.__new__`, since the globals of its `__new__` are bound later. |

A function that read its own docstring through `co_consts` was stale too; that name now keeps all docstrings. Methods, defaults, closures and local aliases still count whole.

## Not covered

Cells have [their own rule](partial-reads.md). The docstrings of classes, methods, inner
functions, decorated functions and nested tasks still count.
