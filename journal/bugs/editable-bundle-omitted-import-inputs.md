# `--editable-from` omitted a file that a local module reads at import

**Found by** the independent test of the operator's tools.

**Symptom.** Every edit failed at the partner, because it imports the module again.

**Cause.** A record did not tell a module's reads from its cell's.

**Fix.** `CellRecord.import_inputs` names them, and the export includes those of earlier cells.

**Test.** `test_editable_bundle_has_only_what_a_module_read_at_import`.

**Cost.** An optional field, which cells saved earlier lack.
