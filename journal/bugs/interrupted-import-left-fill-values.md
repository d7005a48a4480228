# An interrupted import left a Zarr store that read as zeros

**Found by** the independent test of bundles.

**How it showed.** After `import -o` was killed, the notebook ran, and an edit read the missing chunks as fill values.

**Cause.** The notebook was written first, and included files that the run had not read were no inputs at the partner.

**Fix.** The notebook is written last, and every included file counts as an input.

**Test.** `test_file_saved_during_an_import_is_kept` checks the order, and replaces a script that waited for a minute.
`test_partner_misses_no_included_chunk` deletes a chunk.
