# An empty database replaced an absent input

**Found by** the independent test of the operator's tools.

**Symptom.** A partner's edit queried an empty SQLite or `dbm` file, and succeeded. Later runs took that file for the input.

**Cause.** The open creates the file, and work that creates an absent input passed the check.

**Fix.** A cell fails if it or a task creates, by an open for update, a file that the author's run only read, with other content.
So does a cell that leaves such a file empty. The file moves to the backups, also if the cell raised.

**Tests.** `test_absent_database_is_not_replaced_by_an_empty_one`, and the test after it.

**Cost.** A partner's edit needs the author's copy of a cache database that the exported run only read. An optional field in the
bundle's layout.
