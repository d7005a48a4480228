# A partner's wider pattern saw only the included inputs

**Found by** the independent test of the operator's tools.

**Cause.** A bundle did not say that the author's directory had further files.

**Fix.** `FileLayout.partial_listings` has each directory and suffix with both inputs and unseen files. A listing that may select
those, and is not within one of the author's patterns, fails until the partner adds a file with that suffix.

**Rejected.** Exporting the names would disclose files that the run never saw. Counting any other file would fail most listings.

**Test.** `test_wider_pattern_needs_the_files_that_the_author_did_not_use`.

**Cost.** An optional field. A new pattern also fails if it would have selected none of the unseen files.

**Left.** This fix omitted the notebook's own directory, other suffixes, and directories without an input.
[A later one](wider-pattern-missed-unused-directories.md) has the cases that are still open.
