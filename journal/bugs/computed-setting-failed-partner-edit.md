# A computed cache size counted as a secret

**Found by** the independent test of the fixes to bundles.

**Symptom.** A cell read a CSV file and set `GDAL_CACHEMAX` to `str(4 * 1024)`. `--with-inputs` omitted the file, and the partner's edit failed.

**Cause.** Since f23476e4, any file that a cell read might have been the source of an encoded PIN.

**Fix.** That holds only for hidden files. Other text files are searched for the digits, as before.

**Test.** `test_cell_that_computes_a_harmless_value_is_saved`.

**Cost.** [A PIN that a cell decodes](pin-in-environment-was-saved.md) from a visible file is saved again.
