# A converted collection from a checkpoint read a later change

**Found by** the independent test of the operator's tools.

**Symptom.** `bag.to_dataframe()` or `frame.values` of a loaded collection computed from a changed file without an error.

**Cause.** The check is bound to the loaded expression or layer, and these conversions build new ones.

**Fix.** The results of `to_dataframe`, `to_delayed`, `map_partitions` and `dask.optimize` inherit their source's checks.

**Test.** `test_collection_of_another_kind_is_refused_after_a_later_change`.

**Cost.** Such a copy keeps its original alive.

**Left.** A pickled copy (`dask/loaded_dataframe_reads_later_change.py --pickled`). `optimize` is not wrapped under a name
that was imported from `dask` before the first load: `test_optimize_imported_before_the_load_keeps_the_input_check` gets 15 for 3, and is expected to fail.

**Open cases.** `to_bag` inherits no check, and an array from `to_dask_array` is checked only at its first computation. No attempt is recorded.
`jupyter/converted_dataframe_reads_changed_input.py`, also with `--array`, is expected to fail.
