# A power loss emptied the backup of a replaced file

**Found by** an independent test of users' files.

**How it showed.** After a power loss on ext4, a corrected output had its restored content, and the backup had 0 bytes.

**Cause.** The backup was not fsynced before the rename.

**Fix.** Backups and their directories are fsynced first, and so are the inputs that a stopped run keeps. Each backup now waits for the disk; that was not timed.

**Test.** `tests/outputs/regressions/power_loss_empties_backup_of_replaced_file.py`.
