# An attached import counted as committed before its results were saved

**Found by** the review of the known limits.

**Symptom.** The bundle's disk was unmounted right after `import --attach`. `list` showed the checkpoint, which could not be read.
`prune --keep 1` then dropped the name's last complete checkpoint in its favour.

**Cause.** The catalog did not distinguish a checkpoint that needs a bundle from a committed one. `list` marked only the runs in the
import's namespace, and not other runs that reference its results.

**Fix.** A run is pending while any import that it needs is attached (`is_run_pending`). The transaction that detaches the import, after
all its content is confirmed, is the commit. `import`, `run`, `list`, `log` and `show` say that a checkpoint is pending, and `prune`
keeps the last committed run of a name.

**Second fix.** The command still exited with 0 while the checkpoint was pending, and a script or a person took that for "the disk can go".
I had argued that returning early is the purpose of `--attach`. Its purpose is that the notebook is *usable* early. The command now prints that, and stays
in the foreground until the commit. It waits only for its own import and those that it extends, so a colleague's damaged bundle does not fail it.
An import that is cancelled meanwhile is an error. Hiding the pending run from `list` was rejected: it would save nothing.

**Checked on real processes.** Without the bundle, a read failed and named it. After `gc --keep-unused 0s`, a restart and the bundle's return,
`import --wait` finished, and all 335,544,320 bytes loaded without the bundle (one run).

**Test.** `tests/bundle/test_pending_imports.py`.

**Cost.** `prune` may keep more runs than requested while the newer ones are pending. The partner needs a second terminal, or `&`, to work during the copy.
