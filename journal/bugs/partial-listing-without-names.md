# Work ran on a partial listing whose names the bundle lacked

**Found by** the review of the known issues.

**Cause.** The export recovered names only from an unchanged directory.

**Fix.** It also tries the entries that predate the commit. If that fails, the listing is marked, and a partner's work may list
that directory only if it has the author's digest. Listings that select an output or the notebook are not marked, because every
run changes them.

**Test.** `tests/bundle/regressions/absent_input_reads_as_empty.py --partial-listing`.

**Cost.** With a marked listing, a partner can add only 64 files to the directory.

**Status of the open case.** `test_partner_adds_many_files_to_a_listing_without_names` is expected to fail. The bundle has only the digest of the
author's listing. No attempt is recorded.
