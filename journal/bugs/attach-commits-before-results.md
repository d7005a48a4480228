# An attached import counted as committed before its results were saved

**Found by** the review of the known limits.

**Symptom.** The bundle's disk was unmounted right after `import --attach`. `list` showed the checkpoint, which could not be read.
`prune --keep 1` then dropped the name's last complete checkpoint in its favour.

**Cause.** The catalog did not distinguish a checkpoint that needs a bundle from a committed one. `list` marked only the runs in the
import's namespace, and not other runs that reference its results.

**Fix.** A run is pending while any import that it needs is attached (`is_run_pending`). The transaction that detaches the import, after
all its content is confirmed, is the commit. `import`, `run`, `list`, `log` and `show` say that a checkpoint is pending, and `prune`
keeps the last committed run of a name.

**What cannot change.** The command returns before it has read the results, which is its purpose. Results that were never read cannot
survive the loss of their only copy. Two bundles that differ only in an unread blob leave the cluster in the same state,
so no later read can be right for both. Hiding the pending run from `list` would save nothing. A plain import returns only after the commit, and is the default.

**Checked on real processes.** Without the bundle, a read failed and named it. After `gc --keep-unused 0s`, a restart and the bundle's return,
`import --wait` finished, and all 335,544,320 bytes loaded without the bundle (one run).

**Test.** `tests/bundle/test_pending_imports.py`. `known/known_attach_commits_before_results_are_saved.py` is still expected to fail:
the pending checkpoint is listed, and cannot be read.

**Cost.** `prune` may keep more runs than requested while the newer ones are pending.
