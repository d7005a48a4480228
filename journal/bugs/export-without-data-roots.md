# An export without `RECELL_DATA_ROOTS` let a partner compute on no files

**Found by** the review of the known issues.

**Cause.** A checkpoint did not record the directories of its data roots.

**Fix.** `NotebookSource.roots` does, and the export describes the layout with them.

**Test.** `tests/bundle/regressions/absent_input_reads_as_empty.py --unknown-root`.

**Cost.** Equal runs with other directories for their roots have different checkpoint digests.
