# A restored cell lost the entries of a cached function that draws random numbers

**Found by** the independent test of storage.

**Trigger.** A `functools.cache` function draws from a seeded module. A cell calls it and is restored, and a later cell
calls it again.

**Effect.** The second call drew another number.

**Cause.** Immutable entries were dropped unless the function read the user's own data. Every library counted as
stateless.

**Fix.** The entries of a user's function are saved unless it uses only plain arguments, `math`, `cmath` and listed
builtins.

**Test.** `function_draws_from_seeded_module` in `tests/reruns/cases/function_caches.toml`.

**Cost.** A call with a new argument changes such a function, so the later cells that use it depend on that cell. The
caches of installed libraries are treated as before.

The first fix also saved the entries of a function that calls `numpy.sqrt`, which reran the module's other users.
numpy's ufuncs, array functions and constants now count as pure.
