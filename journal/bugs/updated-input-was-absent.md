# A partner computed without an input that the run had changed

**Found by** the independent test of the operator's tools.

**Cause.** Every changed path counted as an output.

**Fix.** `FileLayout.updated_paths` has those that a cell read first. Work that finds one absent fails, and the export names them.

**Test.** `tests/bundle/regressions/updated_input_is_absent_at_partner.py`.

**Cost.** A partner needs the author's copy even of a cache that the cell could rebuild.

**Left.** Files that are updated in place, such as
logs, are not covered, except for [a cell's databases](updated-database-started-empty.md).
