# A restore undid later prunes and deletions

**Found by** the comparison of the promises with the manual, which admitted it.

**Symptom.** Deleted names returned. If GC had collected them, they were `lost`, `fsck` failed, and `gc` stopped.

**Cause.** A merge only added records.

**Fix.** The audit event of a prune lists its dropped commits, and is part of change copies and backups. After its merges, each node drops the runs that any event lists
(`repeat_prunes`). Filtering during the merges was rejected: they run concurrently, so one could add a run after another had seen its event.

**A trap.** `restore` into an intact coordinator brings a deleted notebook back on purpose, and a later recovery would have deleted it again. Such runs now get a new commit id and a
slightly later time, and the running nodes save a backup at once. The independent test of this fix undid a deletion while the nodes were stopped, and lost the notebook in the next recovery.
A starting node therefore saves a backup too, if its own precedes the last restore.

**What remains.** A deletion needs no change copy, because it must work on full disks, and earlier releases listed no commits. Those are still undone, which loses nothing.
Removed pins and imports also return, until GC removes them again.

**Cost.** An older backup no longer brings back the pruned runs of an existing notebook.

**Test.** `test_restore_of_an_old_backup_keeps_later_deletions`.

**A related limit.** An interrupted `import --attach` depends on its bundle. No fix is possible. Attaching means using a bundle before it is copied, so until the copy ends some bytes exist only there. The run is therefore `pending`, not committed, and a plain `import` has no such period.
