# Identity of code and environment

## Problem

An edit to anything that a task reaches must rerun it, and a comment, a moved cell or an unrelated package must not.
Workers must run what was hashed.

## Bytecode or source

Source on disk may differ from the loaded code, and generated functions have none. Bytecode without its line table still
depends on layout: the compiler keeps a `NOP` for a line such as `try:`, and threads jumps only within a line. So the
source is compiled again, and if that gives exactly the loaded code, the identity is the bytecode of its `ast.unparse`
form. Otherwise it is the loaded bytecode, which costs at worst one rerun.

Positions and source travel in a sidecar outside the identity, so remote tracebacks keep their lines.

## Why not cloudpickle

It gives each class a random id, includes file names, and refers to local modules by name. Restored functions get a
private copy of their globals, and rebuilding a class runs `__init_subclass__` again. Each of those had to change.

| `python -m benchmarks.serialization`, two runs on a loaded machine | recell | cloudpickle |
| --- | --- | --- |
| Snapshot of a small numpy function, with identity and environment | 181 µs, 178 µs | 316 µs, 316 µs |
| Preparing a call, immutable globals | 0.3 µs, 0.2 µs | |
| Preparing a call, one dict among the globals | 23 µs, 17 µs | |

## State between tasks

A task that mutates a global would make results depend on which tasks shared a process. Detecting a change means
encoding again, about 130 to 200 µs for the function above, and loading again costs about 20 µs. So a snapshot that
reaches anything mutable is loaded for each task. Arrays of 1 MiB or more are copy-on-write mappings of one memfd.

## One class, many payloads

A class is in the task's snapshot, in its arguments, in its results and in several variables, and all must load as one
object.

| Option | Outcome |
| --- | --- |
| Each class as its own nested payload | Rejected on paper. A list that a method appends to and the task reads becomes two lists, and mutually recursive classes load twice. |
| Match by full digest | Not enough. A counter that a worker increments, or a global rebound after submission, makes `isinstance` false. |
| Save each instance in one group with its class | Rejected. Creating an instance would invalidate every reader of the class. |
| Tokens | Chosen. Task values match the live class by name and method code, as plain pickle matches by name. Variables match by the class's digest when it was first saved, and the variable that holds the class has its present attributes. |

## Local modules

Only the attributes that bytecode names are shipped, so editing `helpers.plot` reuses tasks that call `helpers.scale`.
Two guesses were wrong. A rebuilt package needs a `__path__` even when all of its submodules are shipped; without one,
a relative import ran the edited `__init__.py` from disk. And running a module's saved source to rebuild a connection
imported its other local modules from disk, giving the new answer under the old identity. That source now runs last,
against the snapshot's modules.

## Environment

`importlib.metadata.packages_distributions()` reads the metadata of every package, and an unchanged notebook only needs
versions. They come from the names of the `.dist-info` directories, and `RECORD` files are read only when work executes.
Extras are not followed: pandas lists pytest as one, so installing it would have invalidated every result.
The versions have since [left the fingerprint](package-use.md).
