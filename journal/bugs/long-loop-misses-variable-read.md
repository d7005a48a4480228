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

## It came back before the release, and no test noticed

**Trigger.** The cell that stores `globals()` is restored and then replayed, because the namespace cannot be saved.

**Cause.** Three hours after the fix, 28ea43b9 gave replays a subclass of `AccessTracker`. Seven hooks of `runtime.py` test
`type(listener) is AccessTracker`, so all of them stopped running in replays, among them the one that shows executed code to
`NamespaceHolders`. The search for holders then had no baseline, and returned "none".

**Why no test noticed.**

- Each case edited the very variable that the helper looked up. The second run executed that cell, so the value was in the
  namespace and an unobserved lookup found it. The cases checked that the first run records the read, and never that a restored variable is loaded.
- The script that found the bug did restore that variable, because its two notebooks shared a cell. The fixing commit deleted it in favour of the weaker cases.

**A wrong guess.** The search skips holders whose type is recell's, and the observed namespace has such a type, so a namespace that
holds itself looked like the cause. Counting it changed nothing. Printing the baseline showed that there was none.

**Fix.** Replays use `AccessTracker` itself again, and the class is `@final`, so mypy rejects another subclass. Each case now also looks up a
variable of an unedited cell. Three of the eight fail on 0.3.0.
