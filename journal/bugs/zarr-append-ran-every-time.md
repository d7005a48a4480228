# An append to an earlier cell's Zarr store ran every time

**Found by** the independent test of the clients.

**Symptom.** A partner's unedited run fails for lack of that cell's input.

**Cause.** Zarr reads its metadata and renames a new version over it. That counts as an input that changed during the cell.

**Failed attempt.** It counted as an update of the earlier cell's output, if the file had that cell's content when it was opened.
The cell was then restored, unless it rewrote a partial chunk. But it [could not be replayed](zarr-append-prevented-replay.md), which
failed the author's own edits, so the change was undone.

**Rejected.** The same rule for every replaced file, because a variable may still have the old version open.

**Fix.** The supervisor hashes a file of a Zarr store when a cell that has read it renames another over it. If an earlier cell wrote that
content, it is an input of the cell, as for an update in place. This covers partial chunks too, such as that of the time coordinate.
The rule does not apply to a cell that may need a replay, which stays volatile, so no replay meets a restored append.

**Not built.** Staging the earlier versions from the store for a replay. It would be exact only for a cell without tasks: tasks read the
real files, and a replay is refused once a later append has changed what they wrote. Such a notebook would fail where it now reruns.

**Tests.** `tests/bundle/test_zarr_appends.py`, and `tests/bundle/regressions/zarr_append_fails_unedited_partner_run.py`.

**Open.** An appending cell that leaves an unsaved object or changes a library's state runs every time. One test is expected to fail.

**Cost.** Each replaced file is hashed once more, if it is small or a cell of this kernel wrote it.

**Independent test.** No append was lost or doubled after an edit above it; a removed, duplicated or reordered append; a damaged, deleted or externally extended store; a colleague's copy;
or a killed run and a killed worker during the append. In Jupyter, each further execution of the cell appended once more, also in a second kernel.
