# A derived data path read as empty at a partner

**Found by** the independent test of the operator's tools.

**Symptom.** With `Path.cwd() / "data"` in a variable, an unedited run printed 0, also after `--with-inputs`.

**Cause.** The inputs were assumed only at the author's absolute paths.

**Fix.** The export finds the author's directory from the recorded digest of the location, and assumes and includes each input
below it under its relative path too.

**Test.** `tests/bundle/regressions/derived_data_path_reads_as_empty.py`.

**Cost.** A bundle lists each such input under two paths; the size was not measured.
