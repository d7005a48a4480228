# A read error deleted intact data

**Found by** the independent test of storage, with EIO injected into the store's reads.

**How it showed.** `fsck` during a short fault dropped every blob that it could not read, on both replicas if they shared a disk.
A fault while a node started truncated acknowledged groups from its log. No byte on the disk had changed.

**Cause.** `PackDirectory` turned EIO into a short read, which every caller took for corruption or a torn write. The same mistake
had three more forms. Linux returns a short count, not EIO, for a read that only reaches a bad sector. The packs of a moved or
unmounted directory read as absent. Compaction removed a pack after failing to copy its blobs.

**Fix.** A row is dropped only after a successful read of wrong bytes. A read continues until the end of the file or an error.
The error aborts recovery; elsewhere it becomes `UnreadableBlobsError`, which clients retry. The primary answers from another
replica, and the node copies the blob from there to the end of its log. Compaction keeps the pack until then.

**Rejected.** Reporting an unreadable blob as missing would have reused the repair of corrupt ones. But a backfill takes
"missing on every holder" for a deletion and releases the only copy, and `gc` would sweep the blob's children.

**Also tried.** A flipped version field in the newest pack stops a node with "upgrade recell". Treating it as damage when the pack
has other readable groups made the node salvage its log and discard all entries. That was undone: the refusal loses nothing.

**Tests.** `tests/storage/test_disk_faults.py`, and the two tests of unreadable copies in `tests/cluster/replication/test_store_faults.py`.

**Cost.** With one copy, a permanently bad sector is an error instead of a miss, until the operator replaces the pack by a copy with
zeros there. It also stops `gc` if the blob has children.
