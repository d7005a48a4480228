# `Client.submit` dropped `batch_size`

**Found by** the independent test of the clients.

**How it showed.** The function silently got its default.

**Cause.** `submit` and `map` shared one list of options, but Dask has `batch_size` only in `map`.

**Fix.** Only `map` takes it.

**Test.** `test_batch_size_is_an_option_only_of_map`.

**Cost.** None.
