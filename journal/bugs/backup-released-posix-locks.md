# A backup released the notebook's locks on a file

**Found by** a review of the fix for hashing.

**Trigger.** A publication backs up a file on which the kernel holds a POSIX lock.

**Effect.** Another process could take the lock.

**Cause.** `shutil.copy2` closed a descriptor of the file.

**Fix.** The copy reads through `formats/file_locks.py`. The two lease probes need no change: that of `close_watch.py` runs in the
supervisor, and that of `recording/open_handles.py` opens only staged files, which are private.

**Test.** `test_backup_keeps_a_lock` in `tests/notebook/test_record_locks.py`.

**Cost.** One lock query per backup, and a descriptor that stays open while the file is locked; not measured.
