# With pandas 2, `frame.columns.values[0] = name` no longer reaches a frame with the same labels

**Found by** an independent test with the oldest supported libraries.

Needs pandas 2.

**Trigger.** `anomaly = table - table.mean()` shares the array of its column labels with `table`. A later cell renames a column through
`columns.values`. A fresh run renames it in both frames. After an edit of the name, the cell that prints the other frame's labels is restored with the
previous name. The control assigns to `columns`.

**Cause.** `_reduce_index` in fingerprint/adapters/pandas.py marks an index's array as private and unaliased, so the two frames are separate groups.
In pandas 2 that array is shared and writable.

**Fix and test.** See [write-to-index-array-is-missed](write-to-index-array-is-missed.md).
