# Compaction used the last bytes, and no later `gc` freed anything

**Found by** the independent test of storage, with 20 MiB free.

**Cause.** A pack was removed only after all its live blobs, up to 58 MiB, had been copied, with no check of the space. The group that did not fit blocked all later writes.

**Fix.** Each batch is copied only if 1 MiB stays free. While the rest of a pack does not fit, its batches are taken from the end, and the file is cut after each.

**Rejected.** Skipping such packs, which frees nothing although a quarter of the disk is garbage. Punching holes, which not every file system can do.

**Cost.** A cut can remove the rows of a group whose first blobs remain. If that compaction is interrupted and the index is lost before the next one, a salvage misses those blobs.

**Test.** `test_compaction_needs_no_room_for_a_whole_pack`, and `tests/storage/regressions/compaction_fills_nearly_full_disk.py`.
