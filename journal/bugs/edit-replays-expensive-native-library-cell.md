# Open: an edit replays an expensive cell that uses polars or rasterio

**Found by** the review of the known limits.

**Symptom.** The cell is replayed after an edit below it. No answer is wrong.

**Cause.** Every user of an unlisted native library joins its lineage.

**Why it is open.** Native state cannot be compared, so skipping the replay could lose a change that the cell made. [Expensive
replays](../expensive-replays.md) has the design.

**Test.** `tests/known_bugs/scripts/notebook/edit_replays_expensive_polars_cell.py` and `tests/known_bugs/scripts/notebook/edit_replays_expensive_rasterio_cell.py`, expected to fail.

**Listing them again** was considered. `tests.audit` leaves only 6 findings for rasterio and 16 for polars, but it finds setters by their names. It shows neither GDAL's
files in memory nor the generator that each `sample` of polars advances, and such state is why they [lost their lists](../unwatched-state.md#fewer-listed-libraries).
A reducer helped [Icechunk](icechunk-reader-executed-again.md) because its readers use only a saved value. These cells call the library itself.

**Cost.** The whole cell: an edit below a cell of 5.05 s took 5.9 s with either library. One run each, on a shared machine.
