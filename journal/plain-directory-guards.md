# A plain directory guard is no input

**Problem.** `if not os.path.exists("output"): os.makedirs("output")` made its cell depend on the directory's absence. The cell executed once more
in the second run. For a partner without the inputs that run failed, if a later cell wrote into the directory.

**Options.**

| Option | Outcome |
| --- | --- |
| Drop a probe of a directory that the work then creates | An earlier version did, and [lost data](bugs/directory-guard-is-no-input.md). System calls do not show the other branch. |
| Match the guard in bytecode | Not built. It would cover tasks, but the jumps differ between Python versions, and the test's callee has to be identified too. |
| Rewrite the cell's syntax tree | Not built. It needs a helper's name in the notebook's namespace. |
| Match the guard in the cell's source, by the position of the running call | Chosen. |

**Rule.** If the whole `if` statement is a test of a path and the creation of that path, it has the outcome of `exist_ok=True`. The hook of the test
makes that call and returns True. If the call fails, the guard runs as written, so a file at the path, or a missing parent, gives Python's own outcome.

**Functions.** The first version covered only a cell's top level, since a function's source was not known to match its code. The usual `def create_directory(path)`
therefore still ran its cell twice. `find_definition` now gives that proof, for local modules too. A worker usually has no source, so tasks still run once more.
Reading `f_locals` to check the parts of a path was rejected: before Python 3.13 it keeps every local alive, and so can delay the closing of a file.
A path from locals must thus be one variable, whose value the hook has as its argument.

**Cost.** `exists` and `isdir` look up their caller's frame; not measured. A cell with a plain guard creates its directory again when it is restored,
as one with `exist_ok=True` does.

**Test.** `tests/outputs/test_directory_guards.py`, `tests/bundle/test_restored_outputs.py`.

An independent test ran guards with a deleted directory, a retargeted link, a file in the directory's place, a listing and an earlier test in the same cell. All equalled a fresh run.
If the parent of a guarded `os.mkdir` is deleted, a restore creates it where a fresh run fails. That is the documented rule for outputs, and predates this one.
