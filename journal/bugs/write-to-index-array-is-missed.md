# A write to the array behind a pandas index or an xarray coordinate is missed

**Found by** an independent test of Dask and pandas values. **Open.**

**Trigger.** `lon` shares memory with the index of `field`. An edit adds `lon[lon > 180] -= 360`, which in a fresh run changes the index too. recell
restores the cell that reads `field`, with the old longitudes. The index is that of `pd.Series(values, index=lon)`. With --xarray, which needs pandas
2, `lon` is `field.lon.values`. The control runs only the edited notebook.

**Cause.** `_reduce_index` in fingerprint/adapters/pandas.py marks an index's array as private and unaliased, so `lon` and `field` are separate
groups, and are restored with separate memory.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/dask/write_to_index_array_is_missed.py`, an expected failure.
