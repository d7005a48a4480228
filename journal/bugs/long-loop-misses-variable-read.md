# After a long loop, a lookup by name missed a variable

**Found by** the independent stress test.

**Trigger.** After 2,000 global accesses of one statement, a helper looks a name up in `user_ns`, in `__globals__` or in
a stored `globals()`.

**Effect.** The variable was no dependency, and a restored one read as absent.

**Cause.** The tracker stopped observing unless the running cell's own code could reach the namespace.

**Fix.** `user_ns` and `__main__.__dict__` resume observation. It does not stop while a user's function names
`__globals__`, `f_globals` or `f_locals`, or while any new object references the namespace
(`notebook/variables/namespace_holders.py`).

**Test.** `tests/reruns/cases/long_loops.toml`.

**Cost.** Loops in such notebooks keep their slower global lookups. Once user code names `globals`, `locals` or `vars`,
a cell with a long loop searches the heap, which also ends the libraries' exemption from garbage collection. An
installed library that stores a frame's globals, or reads `__globals__`, is still unseen after a long loop.
