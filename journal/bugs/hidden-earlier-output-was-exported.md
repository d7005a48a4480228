# A plain export held a `.env` that a deleted cell had written

**Found by** the independent test of bundles.

**How it showed.** A temporary cell created `.env`. After the cell was deleted, every bundle held the file, also without
`--with-inputs`.

**Cause.** Files that an earlier run wrote and the exported one read had their own route into a bundle, without the filter for
private inputs.

**Fix.** They pass the same gate as every other file. See [the gate](../export-gate.md).

**Test.** `test_private_canary_is_not_exported[earlier_output]`.
