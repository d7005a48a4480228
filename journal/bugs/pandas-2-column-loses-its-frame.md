# With pandas 2, a restored column no longer wrote back to its frame

**Found by** the independent test of Dask.

**Trigger.** `rain = table['rain']` for integers, then `rain[rain > limit] = np.nan` in an edited cell.

**Effect.** The frame kept the masked values. `table['rain'].attrs` was lost too.

**Cause.** `_item_cache` and `_cacher` were dropped as caches. Without copy-on-write they are state.

**Fix.** The link is saved if the payload holds both objects, or if the column has metadata of its own. Merely reading a
column changes no digest.

**Test.** `column_in_container_writes_back` and `attributes_of_column` in `tests/reruns/cases/index_labels.toml`, with
pandas 2.

**Cost.** With pandas 2, a saved frame also holds these links; the size was not measured.
