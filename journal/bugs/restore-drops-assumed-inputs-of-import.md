# After `cluster restore`, a notebook imported since the backup computes on no inputs and commits the result

**Found by** an independent test of the operator's tools and accounts.

**Trigger.** A partner without the inputs runs `import -o` after the last backup. The coordinator is lost and restored. The partner runs the unchanged
notebook, which globs its inputs.

**Effect.** The run exits with 0 and prints 0 instead of 15. Its only hint is the rerun reason "data/0.txt missing". Importing again repairs it, but
neither the run nor docs/cluster.md says to.

**Cause.** The notebook still names the namespace, but cluster/imports.py, `load_import_details`, returns empty details when the ImportRecord is
absent. The absent inputs are then no longer assumed.

**Fix and test.** See [notebook-of-absent-import](notebook-of-absent-import.md).
