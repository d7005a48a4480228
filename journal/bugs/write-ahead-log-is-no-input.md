# A commit in SQLite's write-ahead log was missed

**Found by.** The independent test of tasks.

**Symptom.** A query was reused after another open connection had committed a row. In a lead of the same kind, an open for
appending that wrote nothing did not write its header after the file was deleted.

**Cause.** The probe of a file that the work created in place and removed again, here `-wal`, was discarded. An open for
appending recorded no probe.

**Fix.** The absence stays an input, and an open for appending depends on the file's size.

**Test.** `test_absence_of_a_write_ahead_log_is_an_input` and the two tests of appending in
`tests/tracing/test_output_probes.py`.

**Cost.** A query runs again while another connection has the database open. The time was not measured.
