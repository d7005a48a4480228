# With pandas 2, masking a restored column no longer changes its frame

**Found by** an independent test with the oldest supported libraries. **Open.**

Needs pandas 2.

**Trigger.** One cell takes `rain = table['rain']` from an integer column. A later cell runs `rain[rain > limit] = np.nan`. A fresh run updates
`table`. After an edit of the limit, the first cell is restored, and the mean of `table` includes the masked values. `replace(..., inplace=True)` is
affected too, and `table['rain'].attrs['units'] = 'mm'` is lost by a restore. The control has a float column, which needs no new array.

**Cause.** fingerprint/adapters/pandas.py drops `_item_cache` and `_cacher` as caches. Without copy-on-write they are state: `table['rain']` is one
object, which writes itself back to the frame when its array is replaced.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/dask/pandas_2_column_loses_its_frame.py`, an expected failure.
