# An output database failed a partner's unchanged run

**Found by** the independent test of the fixes to bundles and files.

**Symptom.** The notebook drops and refills a database. If the run that created it failed or was pruned, the partner's run failed for lack of
that file, even after `--with-inputs`.

**Cause.** A database that no saved run created counts as an input that the author updated, and no bundle held such a file.

**Fix.** `--with-inputs` and `--editable-from` include its present content, from which the author's next run would start too. They do not
beside `--exclude-variable`, or while SQLite has data in a journal. `import -o` keeps the partner's own version.

**Tests.** `test_updated_input_is_needed_and_can_be_included`, `test_updated_input_is_not_included_beside_an_exclusion`,
`bundles/output_database_fails_partner.py`.

**Cost.** Such a bundle holds what earlier runs wrote into the file.

**Left.** A bundle without inputs still fails (`--without-inputs`). The exported run opens, reads and writes an existing file whether it
drops the table or extends it. Only a record of the creation tells the two apart, and no checkpoint holds one. Keeping that record outside
checkpoints was not tried.
