# A call of what a library's patch had returned did not count as a use of that library

**Found by** the review of the manual's limits.

**Trigger.** A library patches a codec's factory, and the codec cache keeps the callable that it returned.

**Effect.** The reader was restored after the library's state had changed.

**Cause.** Only calls of the patch itself were counted.

**Fix.** The calls of its nested code, and of the library's functions and methods that it names, are counted too.

**Test.** `tests/reruns/regressions/callable_from_patch_is_stale.py`, and `patch_returned_instance` in
`tests/reruns/cases/hidden_state.toml`.

**Cost.** A callable that the patch takes from a container, or whose code Python 3.11 had already specialized, is not
counted.
