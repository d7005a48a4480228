# A partner's unedited run fails in a cell that holds a module's absolute path

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Cause.** A path from `__file__` makes its cell depend on the notebook's location, so the cell executes without its inputs.

**Open.** The [earlier fix](copy-restored-module-path.md) stays: without it, a copy read and overwrote the original's files.
Two alternatives were considered and not implemented. Assuming the location restores the author's path, through which an edit
can write. Leaving the variable out of the bundle hides it from `load_checkpoint`, and its first use executes the cell anyway.

**Test.** `bundles/module_path_fails_unedited_partner_run.py`, which is expected to fail.
