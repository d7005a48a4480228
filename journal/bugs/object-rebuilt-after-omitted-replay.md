# Open: an object that was rebuilt after an omitted replay is trusted

**Found by** the independent test of the fixes to replays.

**Symptom.** After a refused replay, a kernel rebuilds a later cell's generator from an empty DuckDB table. The cell that reads the generator is saved,
and `recell run` then restores 0 instead of 5.

**Cause.** A cell becomes volatile only if it depends on a lineage with an omitted replay. The reader uses the generator, but not DuckDB.

**Why it is open.** It was found after the last changes to replays in this release, and no fix was attempted. A replay that follows an omitted one
would have to pass the mark to the objects that it rebuilds.

**Test.** `jupyter/object_rebuilt_after_omitted_replay_is_trusted.py`, expected to fail.

**Cost.** There is no fix.
