# A second restore overwrote the newest backup

**Found by** the independent test of the operator's tools.

**Trigger.** The operator restored one off-site backup, started the cluster, and then restored another.

**Effect.** No file had the notebooks that were committed after both.

**Cause.** Each restore replaced `coordinator-backup.before-restore.json`.

**Fix.** An existing one is renamed first.

**Test.** `tests/cluster/regressions/second_restore_overwrites_newer_backups.py`.

**Cost.** Each further restore leaves one more backup file on disk.
