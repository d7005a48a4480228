# A store node that resumes after an export writes an excluded variable into the finished bundle

**Found by** an independent test of the cluster under faults.

**Trigger.** A store node pauses during an export, which finishes through the others. The author removes the bundle and exports to the same path with
`--exclude-variable`. The node resumes, and the directory then holds the value.

**Cause.** `transfer.export_pack` checks the marker only before it fetches the blobs, and its handler is not cancelled when the client disconnects.
Nothing fences `write_pack`.

**Fix and test.** See [paused-store-writes-into-later-bundle](paused-store-writes-into-later-bundle.md).
