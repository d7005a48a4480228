# A partner's cell modified an empty database in place of the author's

**Found by** trying other examples of [an earlier fix](database-replaced-absent-input.md).

**Cause.** A file that was modified in place counted as an output, like a log.

**Fix.** A cell records the existing files that it opens for reading and writing. One that the run modifies is an input, unless a
saved run of the notebook created it. A partner's cell that creates it fails.

**Test.** `test_partner_needs_an_updated_database_unless_the_notebook_created_it`.

**Cost.** Two optional fields. A partner also needs a cache that predates the notebook's saved runs.
