# A partner's run updated an included input a second time

**Found by** the independent test of the fixes to bundles.

**Symptom.** A cell converts a netCDF file in place. After `--with-inputs`, the partner's unchanged run printed -263 for the author's 10.

**Cause.** Since 33d7b62a, a bundle held an updated input as it was after the run. Its earlier content is not saved.

**Fix.** That part is undone. The export names the file and leaves it out, and the partner's cell fails without it.

**Test.** `test_updated_input_is_needed_and_not_included`.

**Cost.** [An output database fails a partner's run](output-database-fails-partner.md) again, with an error that names it.
