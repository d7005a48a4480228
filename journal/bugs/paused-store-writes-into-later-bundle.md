# A paused store node wrote an excluded value into a later bundle

**Found by** the independent check of request histories.

**Trigger.** A node paused during an export. The author exported to the same path with `--exclude-variable`, and the node resumed.

**Effect.** The directory held a pack with the excluded value.

**Cause.** The marker was checked only before the blobs were fetched.

**Fix.** A writer creates its temporary file, checks the marker again, writes and renames. Each attempt replaces the marker and then
deletes the temporary files, so a stale writer fails either the check or the rename.

**Object stores** have no such rename: a node that pauses after its last check still writes the pack. Nothing can stop it, so the later export is refused.
The location cannot hold the evidence, because the author empties it first. The audit record has it: an export that started there and did not finish with every upload
answered. Only the same command may resume, so the id of such an export includes its options.

**Rejected.** Refusing every path that has had an export would forbid replacing a published bundle, which is safe after a clean export. Multipart uploads that only the
client completes would fence the node, but exist only in S3's own API, not in fsspec's.

**Test.** `tests/bundle/regressions/paused_store_writes_excluded_value_to_bundle.py`.

`test_object_store_path_is_not_reused_while_an_upload_may_reach_it` covers object stores.

**Cost.** One more read of the marker per pack, and one of the audit record per export to a URL; not measured. A URL whose export was interrupted serves no other export
until 10,000 later events have displaced that one.
