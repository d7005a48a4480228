# A restore made a finished import attached for good

**Found by** the independent test of the operator's tools.

**Trigger.** A backup is taken while an import is attached, and restored after the bundle was deleted.

**Effect.** Every `import --wait` failed.

**Cause.** Finishing an import always needed its bundle.

**Fix.** If the bundle is unreadable, the store node confirms the import's checkpoint and tasks in the store, and
detaches it if nothing is missing.

**Test.** `tests/cluster/regressions/restore_attaches_finished_import.py`.

**Cost.** A store node looks up the import's checkpoint and tasks when the bundle is unreadable; not measured.
