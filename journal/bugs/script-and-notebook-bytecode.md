# A script and a notebook gave one task two identities

## Problem

A task such as `return np.sum(values)` executed again when a notebook defined it after a script had run it. One that only read `sys.maxsize` was shared.
I suspected library settings, but only the function's own component differed. CPython compiles `name.function()` as an attribute load instead of a method load
if the same compilation imports `name` at its top level. IPython compiles each statement alone, so it never does. The promise tests define their tasks in a module, and missed it.

## Options

| Option | Outcome |
| --- | --- |
| Normalize all user code without its file's imports | Not built. The tasks of local modules would change their code, and an imported 0.3.0 bundle would no longer supply their results. |
| Do so only for the running script | Chosen. A function in a module already differs from the same one in `__main__`, so no sharing is lost. |

An import inside a top-level `try` or `if` is still compiled with the script, so a task that calls through that name is not shared.
