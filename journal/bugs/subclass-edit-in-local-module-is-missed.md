# A class that only `__subclasses__` reaches was no dependency

**Found by** the independent test of cells.

**Trigger.** A function loops over `Index.__subclasses__()`, and a subclass is edited.

**Effect.** The calling cell was restored. A task lacked such classes altogether.

**Cause.** Only the globals that code names were hashed or shipped, and only a cell's own call of `__subclasses__` was
handled.

**Fix.** A payload with such code covers the subclasses of its classes, in their order. A cell that reads such a
function or module reads every variable.

**Test.** `tests/reruns/cases/subclasses.toml`.

**Cost.** Those cells depend on all variables.
