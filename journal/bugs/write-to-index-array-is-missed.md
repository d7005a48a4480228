# A write to the array of an index was missed

**Found by** the independent test of Dask.

**Trigger.** `lon[lon > 180] -= 360` for an array on which an index was built, or `frame.columns.values[0] = name` with
pandas 2.

**Effect.** The cells that read the index were restored with the old labels.

**Cause.** The arrays of indexes were private: they joined no group, and were restored with memory of their own.

**Fix.** A variable with a writable array in an index's memory joins the group of all holders of that index, and they
are restored as views. The array of an index is linked like the index itself, so a write through one holder saves all of
them again. A read-only array joins nothing.

**Test.** `tests/reruns/cases/index_labels.toml`, and the scripts `tests/reruns/regressions/pandas_2_shared_labels_are_copied.py` and
`tests/reruns/cases/indirect_inputs.toml`.

**Cost.** Each cell hashes the labels of the variables that it read once more. If that array holds objects, an
edit of one derivation executes its siblings. A slice of the index that was saved before that is not reached.

**Limit.** The earlier slice is [a copy](../limits-of-observation.md#state-and-identity).

**Failed attempt.** Linking all indexes with one memory owner fixed a slice of the same run. A slice that was restored before a cell took the array still had
memory of its own, and gave the old labels. The links would have changed the record of every pandas and xarray variable for half a fix, so they were undone.
