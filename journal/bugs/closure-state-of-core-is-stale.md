# A registration with a `singledispatch` function of the core was missed

**Found by** the review of the manual's limits.

**Trigger.** A cell calls `pkgutil.iter_importer_modules.register`, and is edited.

**Effect.** The caller was restored.

**Cause.** The registry is in a closure, and the functions of audited packages are not searched.

**Fix.** Before code that names `register` runs, the registries of those packages' dispatchers are copied.

**Test.** `dispatcher_of_core` in `tests/reruns/cases/hidden_state.toml`.

**Cost.** One scan of the audited modules after each import, if user code names `register`.
