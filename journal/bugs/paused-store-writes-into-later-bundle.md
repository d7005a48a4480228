# A paused store node wrote an excluded value into a later bundle

**Found by** the independent check of request histories.

**Trigger.** A node paused during an export. The author exported to the same path with `--exclude-variable`, and the node resumed.

**Effect.** The directory held a pack with the excluded value.

**Cause.** The marker was checked only before the blobs were fetched.

**Fix.** A writer creates its temporary file, checks the marker again, writes and renames. Each attempt replaces the marker and then
deletes the temporary files, so a stale writer fails either the check or the rename.

**Still open.** An object store has no such rename. There a node that pauses between its last check and the end of its upload still
writes the pack.

**Test.** `tests/bundle/regressions/paused_store_writes_excluded_value_to_bundle.py`.

**Cost.** One more read of the marker per pack; not measured.

**Status of the open case.** `test_delayed_upload_does_not_reach_a_later_bundle` is expected to fail. No attempt is recorded.
