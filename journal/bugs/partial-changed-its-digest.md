# Fingerprinting changed the digest of a `functools.partial`

**Found by** the independent tests of Dask and of client histories. In a history of 252 runs by 8 users, this one cause gave 150 violations.

**Symptom.** With `xr.apply_ufunc(function, ..., kwargs=...)`, the manual's first example, the second computation executed every block again.
If the function's result varies, two cells of one run and the checkpoint had different values of one variable.

**Cause.** xarray wraps the function in a partial. CPython creates a partial's instance dictionary on the first read of `__dict__`, and `__reduce__` gives None
before that and `{}` after it. `select_callee` reads it, so the first submission changed the value that it was fingerprinting.

**Fix.** The reducer encodes an empty dictionary as None, for every class that inherits the partial's `__reduce__`. Not reading `__dict__` in `select_callee` would have
closed one route only: `inspect`, `functools.wraps` and Dask read it too. None is the form of a new partial, so saved digests of those stay.

**The same mistake elsewhere.** `BytesIO` and `StringIO` have the same two forms. They were normalized only in variables, not in a task's arguments and globals, and not in subclasses.
The new test found that. Subclasses of `deque`, `set`, `OrderedDict` and `array` have one form.

**Tests.** `test_digest_survives_submission` takes each sample value through five ways of reaching a task, reads `__dict__` of everything near it, and restores it.
The gate has a third notebook with `kwargs`, and `test_cells_and_checkpoint_share_one_result_of_a_function_that_varies`.
`second_use_repeats_calls_of_partial_function.py` and `lazy_variable_has_two_values.py` are the original scripts.

**A wrong guess.** My first varying function drew from an unseeded generator, and two cells still differed after the fix. That is the documented rule, and Dask's:
each computation gets its own sample. The test's function now reads a counter of the clock.
