# A database that a later cell updated failed an export

**Found by** the independent test of the fixes to bundles.

**Symptom.** One cell connected to SQLite and read, and the next wrote. `--with-inputs` failed because the input had "changed after the notebook ran".

**Cause.** SQLite examines an open database by its absolute path. That counted as a literal, so the two cells named the file differently.

**Fix.** A path that work modifies only through an earlier handle is no literal. The export names the file as an updated input.

**Test.** `test_export_names_a_database_that_a_later_cell_updated`.

**Cost.** The bundle omits the database, so the author must send it separately.
