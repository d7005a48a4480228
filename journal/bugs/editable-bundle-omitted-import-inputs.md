# `--editable-from` omitted a file that a local module reads at import

**Found by** the independent test of the operator's tools.

**Symptom.** Every edit failed at the partner, because it imports the module again.

**Cause.** A record did not tell a module's reads from its cell's.

**Failed attempt.** The export included `CellRecord.import_inputs` of earlier cells. The independent test of that change found a token and a password file in the bundle, so it was undone.

**Left.** The export names those files, and an edit fails until the partner has them. `tests/bundle/regressions/failed_edit_discards_imported_cell.py --edit` is expected to fail.

**Test.** `test_editable_bundle_omits_what_an_earlier_module_read_at_import`.

**Cost.** An optional field, which cells saved earlier lack.

**Why no rule can include it.** The edit's result depends on the file's content, so the bundle would have to hold that. A module that loads a
token makes the same accesses as one that loads a setting. Only the author can tell them apart, with `--with-inputs` and `--exclude-file`.
