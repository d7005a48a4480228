# An append to an earlier cell's Zarr store ran every time

**Found by** the independent test of the clients.

**Symptom.** A partner's unedited run failed for lack of that cell's input.

**Cause.** Zarr reads its metadata and renames a new version over it. That counted as an input that changed during the cell.

**Fix.** It counts as an update of the earlier cell's output, if the file had that cell's content when it was opened.

**Rejected.** The same rule for every replaced file, because a variable may still have the old version open.

**Test.** `test_append_to_an_earlier_cells_store_is_restored`.

**Cost.** Zarr metadata is hashed when it is opened. Not measured.

**Left.** A cell that rewrites a partial chunk still runs every time (`test_append_to_a_partial_chunk_is_restored`).

**Status of the open case.** The cell replaces a chunk that it read. No attempt is recorded.
