# Open: an append to an earlier cell's Zarr store runs every time

**Found by** the independent test of the clients.

**Symptom.** A partner's unedited run fails for lack of that cell's input.

**Cause.** Zarr reads its metadata and renames a new version over it. That counts as an input that changed during the cell.

**Failed attempt.** It counted as an update of the earlier cell's output, if the file had that cell's content when it was opened.
The cell was then restored, unless it rewrote a partial chunk. But it [could not be replayed](zarr-append-prevented-replay.md), which
failed the author's own edits, so the change was undone. A fix must also give a replay the store's earlier version.

**Rejected.** The same rule for every replaced file, because a variable may still have the old version open.

**Tests.** `tests/known_bugs/scripts/bundle/zarr_append_fails_unedited_partner_run.py` and `tests/bundle/test_zarr_appends.py`, expected to fail.

**Cost.** There is no fix.
