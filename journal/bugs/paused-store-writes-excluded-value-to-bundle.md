# A store node that resumes after an export writes an excluded variable into the finished bundle

**Found by** an independent test of the cluster under faults. **Open.**

**Trigger.** A store node pauses during an export, which finishes through the others. The author removes the bundle and exports to the same path with
`--exclude-variable`. The node resumes, and the directory then holds the value.

**Cause.** `transfer.export_pack` checks the marker only before it fetches the blobs, and its handler is not cancelled when the client disconnects.
Nothing fences `write_pack`.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/history/paused_store_writes_excluded_value_to_bundle.py`, an expected failure that depends on a race.
