# `--editable-from` omitted files that earlier cells had opened

**Found by** the independent test of bundles.

**Trigger.** An editable cell reads a memory map or a Zarr store that an earlier cell opened.

**Effect.** The partner's edit failed.

**Cause.** Only the files that the editable cells themselves opened were selected.

**Fix.** The export adds the files of the cells that made their file-backed variables, and all of each Zarr store that
they read.

**Test.** `tests/bundle/regressions/editable_from_omits_needed_inputs.py`, with and without `--zarr`.

**Cost.** The bundle has every file that such an earlier cell read.
