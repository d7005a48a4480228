# A restored array was no longer shared with forked processes

**Found by** the independent test of clients.

**Trigger.** A restored cell creates `numpy.frombuffer(RawArray(...))`, and an edited cell's pool fills it.

**Effect.** Zeros were saved as the result.

**Cause.** The array was loaded into private memory.

**Fix.** An array in a shared mapping of an unnamed file, as `/proc/self/maps` shows it, is restored into a shared anonymous
mapping.

**Test.** `array_that_forked_processes_fill` in `tests/reruns/cases/shared_memory.toml`.

**Cost.** Loading such an array copies it once more.
