# An optimized copy of a loaded dataframe read a later change

**Found by** the review of the known issues.

**Cause.** A loaded expression is recognized by identity, which a copy lacks.

**Fix.** The results of optimization, `to_delayed()` and `to_dask_array()` inherit the checks of their original.

**Test.** `test_converted_dataframe_is_refused_after_a_later_change`.

**Cost.** Such a copy keeps its original alive.

**Left.** A change during the computation. Pickled copies have [their own fix](copied-collection-read-later-change.md).
