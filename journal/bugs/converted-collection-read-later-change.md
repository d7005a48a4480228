# A converted collection from a checkpoint read a later change

**Found by** the independent test of the operator's tools.

**Symptom.** `bag.to_dataframe()` or `frame.values` of a loaded collection computed from a changed file without an error.

**Cause.** The check is bound to the loaded expression or layer, and these conversions build new ones.

**Fix.** The results of `to_dataframe`, `to_delayed`, `map_partitions` and `dask.optimize` inherit their source's checks.

**Test.** `test_collection_of_another_kind_is_refused_after_a_later_change`.

**Cost.** Such a copy keeps its original alive.

**Later fix.** [Pickles, `to_bag` and saved arrays](copied-collection-read-later-change.md).
