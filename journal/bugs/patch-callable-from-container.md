# A call of what a library's patch took from a container did not count as a use

**Found by** the review of the manual's limits.

**Trigger.** A library's patch returns a callable from a list or dictionary, and its caller keeps it.

**Effect.** A later caller was restored after the library's state had changed.

**Cause.** Only the calls of code that the patch defines or names were counted.

**Fix.** The search also follows containers, closures, defaults, bound methods, base classes and the library's instances. It
runs when the patch is found, so a callable that is stored later is still missed.

**Test.** `patch_took_callable_from_container` in `tests/reruns/cases/hidden_state.toml`.

**Cost.** More of a patching library's code is counted.
