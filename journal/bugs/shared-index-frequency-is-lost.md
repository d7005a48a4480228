# `series.index.freq = 'D'` is not saved for another series with the same time index

**Found by** an independent test of Dask and pandas values. **Open.**

**Trigger.** `anomaly = rain - rain.mean()`, then a cell sets `rain.index.freq`, which also sets that of `anomaly`. After an edit of a later cell, the
restored `anomaly` has no frequency. The control has no edit.

**Cause.** The two Index objects are views of one DatetimeArray, which holds `freq`. `_reduce_index` in fingerprint/adapters/pandas.py treats that
array as private, so the cell is recorded as changing only `rain`.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/dask/shared_index_frequency_is_lost.py`, an expected failure.
