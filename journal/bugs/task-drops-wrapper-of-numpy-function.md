# A task ignored a wrapper of a numpy function

**Found by** the independent test of clients.

**Trigger.** `numpy.nanstd = functools.partial(numpy.nanstd, ddof=1)`.

**Effect.** Tasks used the original.

**Cause.** No name led to the wrapped function any more, so the setting could not be serialized.

**Fix.** A setting refers to the callable that it replaced by its position.

**Test.** `task_adopts_a_wrapper_of_a_compiled_function` in `tests/reruns/cases/settings.toml`.

**Cost.** None.
