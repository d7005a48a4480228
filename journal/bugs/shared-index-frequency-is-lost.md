# Setting an index's frequency did not reach a restored series with that index

**Found by** the independent test of Dask.

**Trigger.** `anomaly = rain - rain.mean()`, then `rain.index.freq = 'D'`, then an edit of a later cell.

**Effect.** The restored `anomaly` had no frequency.

**Cause.** The frequency was read from the index's array, but pandas 3.1 keeps it in the index.

**Fix.** Both are compared. The array is also linked between the indexes that share it
(`notebook/variables/index_labels.py`).

**Test.** `frequency_reaches_view_of_index` in `tests/reruns/cases/index_labels.toml`.

**Cost.** One more comparison per index, and links between the indexes that share an array; not measured.
