# Five tests of Dask's own suite fail only on recell

**Found by** `python -m benchmarks.dask_test_suites`.

**Symptom.** The failures are `test_from_array_with_lock` (two cases), `test_traverse_false`, `test_repartition_partition_size_complex_dtypes` and
`test_temporary_directory`. A read of `from_array` does not find a lock that the notebook holds. An item of a delayed list or a bag is a copy. A bag's
`groupby` leaves no `.partd` entry in `temporary_directory`.

**Cause.** Tasks get copies of locks and items. The cause of the last failure was not examined.

**Why it is a limit.** Object identity and a lock of one process would need these graphs to run in the kernel, without task reuse.
Whether a later statement will compare identities is not known when the graph runs. recell reproduces values.

**Test.** `test_values_equal_those_of_plain_dask` compares the values of those graphs. Of the suite, only `test_array_core`, `test_bag` and
`test_delayed` were run again at 6dfc505e: 840 tests passed, and these five failed only on recell.

**Cost.** There is no fix.
