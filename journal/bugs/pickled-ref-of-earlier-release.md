# `gc` deleted the value behind `pickle.dumps(ref)` in a checkpoint of 0.2.0

**Found by** the independent test of the operator's tools, as a lead.

**Symptom.** After an upgrade and `gc`, the Ref from `pickle.loads` of an old checkpoint's variable had no content.

**Cause.** [Links for such bytes](ref-in-pickled-bytes.md) are added when a value is saved, and saved values are immutable.

**Fix.** For a cell record without `cell_version`, `gc` reads each group of variables of up to 2 MiB, and keeps whatever has the form of a
pickled stored content. A false match names no blob, so it keeps nothing.

**Still open.** Larger groups and task results of over 512 bytes are not scanned, because every cycle would read all old data. Pickle protocols
below 3 encode the bytes, and old bytes that a new cell saves again get no link. `export` scans the same variables as `gc`.

**Test.** `tests/compatibility/test_pickled_refs.py`, on a store that 0.2.0 wrote, with two expected failures.

**Cost.** Each cycle reads those variables until their runs are pruned. Not measured.
