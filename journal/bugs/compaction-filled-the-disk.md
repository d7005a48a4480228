# Compaction used the last bytes, and no later `gc` freed anything

**Found by** the independent test of storage, with 20 MiB free.

**Cause.** A pack was removed only after all its live blobs, up to 58 MiB, had been copied, with no check of the space. The group that did not fit blocked all later writes.

**Fix.** Each batch is copied only if 1 MiB stays free. If a pack does not fit, its groups are copied from the end, and the file is cut after each.

**Rejected.** Skipping such packs, which frees nothing although a quarter of the disk is garbage. Punching holes, which not every file system can do.

**A wrong guess.** The first version cut between blobs, which removes the rows by which a salvage finds that group's other blobs. I thought that only a crash could leave such a pack.
The independent test of this fix got one from a plain `gc` with 3 MiB free, and then lost a result with the index. Cuts now fall between groups.

**Test.** `test_compaction_needs_no_room_for_a_whole_pack`, and `tests/storage/regressions/compaction_fills_nearly_full_disk.py`.
