# `cluster restore` adds checkpoints that GC has collected, after which no `gc` runs and `log` fails

**Found by** an independent test of the operator's tools and accounts.

**Trigger.** After the backup, a notebook is edited, pruned and collected. The coordinator is then lost and restored as documented, and the notebook
runs again.

**Effect.** `recell log NAME` fails with "The store lacks content". Every `gc` of the cluster refuses until someone prunes.

**Cause.** server/coordinator_backup.py, `restore_records`, does not check the runs, and `fsck` does not drop them. cli/commands/log.py loads every
run's manifest.

**Fix and test.** See [restore-adds-collected-runs](restore-adds-collected-runs.md).
