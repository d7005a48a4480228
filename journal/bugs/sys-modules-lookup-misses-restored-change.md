# A library that another one found in `sys.modules` lacked the changes of restored cells

**Found by** the review of the manual's limits.

**Trigger.** `sensors.calibrate(3)` is restored, and an edited cell calls a library that looks `sensors` up.

**Effect.** It used the default.

**Cause.** Such lookups were recognized only in user code.

**Fix.** The source of an unlisted library that a cell uses is searched for lookups with a foreign or computed key. Its
users then count as using every library that the notebook imported.

**Test.** `library_looks_up_computed_module` and `library_looks_up_only_itself` in
`tests/reruns/cases/hidden_state.toml`.

**Cost.** Each process reads the source of the unlisted libraries that it uses. Lookups by their dependencies, or
through an alias of the dictionary, are not seen.
