# Finding the variables that a cell reads

## Problem

A cell's key needs exactly the variables that it read, and a restored value must load at its first use. Bytecode names miss
`eval`, `globals()` and `df.query("@k")`. They also over-count: the loop variable `i` would tie unrelated cells together.
A dict subclass sees the real accesses, but CPython specializes global lookups only for an exact dict.

## Options

CPU seconds for a top-level loop of one million iterations over three globals, Python 3.11, three runs:

| Namespace | Seconds | Sees |
| --- | --- | --- |
| Exact dict | 0.175-0.177 | Nothing |
| Subclass with `__missing__` | 0.245-0.249 | Only absent names, so unread variables must be hidden, also from threads |
| Subclass with `__getitem__` and `__setitem__` | 1.737-1.748 | Nearly all |
| That subclass, switched back to dict | 0.168-0.170 | Nothing while switched |

## Decision

Every notebook function holds the one namespace as `__globals__`, so the object cannot be replaced, and Python refuses
`__class__` assignment on a dict. The engine writes the type pointer with ctypes; a subclass with empty `__slots__` has the
same layout. Each statement starts observed. After 2,000 repeated accesses, all globals that the cell's code names count as read,
and the dictionary becomes exact. The `exec` and `sys._getframe` audit events switch it back. The notebook tests pass on 3.11, 3.12
and 3.13. This ties recell to CPython, and each new version needs those tests.

The first plan was static data-flow analysis with observation as a fallback. Observing first made that analysis unnecessary: by the
time a loop exhausts the budget, it has assigned its variables.

## What the subclass does not see

- Class bodies, `global` assignments and `eval` with separate locals use the C dictionary functions. They are read from bytecode.
- A forked child reads its own copy. All named globals are read before a fork.
- `DataFrame.query` and IPython's `!cmd {x}` copy the whole namespace. With `query`, a test showed an unrelated edit rerunning the
  cell. pandas now gets a lazy copy. A lazy scope for `!cmd` failed, leaving `{x}` unexpanded, so its names are taken from the text.
