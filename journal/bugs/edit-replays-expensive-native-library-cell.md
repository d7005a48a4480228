# Open: an edit replays an expensive cell that uses polars or rasterio

**Found by** the review of the known limits.

**Symptom.** The cell is replayed after an edit below it. No answer is wrong.

**Cause.** Every user of an unlisted native library joins its lineage.

**Why it is open.** No attempt is recorded. Native state cannot be compared, so skipping the replay could lose a change that the cell made. [Expensive
replays](../expensive-replays.md) has the design.

**Test.** `tests/known_bugs/scripts/notebook/edit_replays_expensive_polars_cell.py` and `tests/known_bugs/scripts/notebook/edit_replays_expensive_rasterio_cell.py`, expected to fail.

**Cost.** There is no fix.
