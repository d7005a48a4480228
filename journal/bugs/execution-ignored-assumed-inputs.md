# Execution ignored the inputs that an import assumes

**Found by** the independent test of bundles.

**How it showed.** A partner without the inputs edited a threshold, and got 0 hot days with exit status 0: from an empty
`glob`, an `os.path.exists`, or Zarr's
fill values. An unedited import did the same where a listed directory was partly present, as after `--editable-from` or
`--since`.

**Cause.** Only validation knew the assumptions, and it applied them only to empty listings.

**Fix.** A cell or task fails if one of its probes or listings lacked an assumed input that is still absent when it ends, or
a path in an incomplete Zarr store. Saved work
with such an observation is not used. A listing is assumed while the directory has only names that the author's had, and all
outputs of earlier cells.

**Rejected.** Saving the names of every listing would grow every record. The export lists the directory again, and takes the
names if their digest matches. Otherwise it knows only
the paths that the run used, and any other name counts as a change.

**Tests.** `tests/bundle/test_assumed_inputs.py`.

**Cost.** Under an import, a cell that merely lists a directory with absent inputs fails, and each cell's observations are
decoded once more (not measured). A bundle names
the files that its notebook listed.

**Later.** Volatile tasks are [checked too](volatile-task-missed-absent-input.md).
