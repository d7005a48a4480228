# Open: an unrelated directory fails a partner's narrower pattern

**Found by** the independent test of the fixes to bundles.

**Symptom.** A partner who has all inputs selects some with `*ssp5*/mean.txt`. The cell fails, because the author has an unused `docs/`.

**Cause.** The bundle lacks the names of unused directories, so the pattern may select one.

**Fix.** None. This is the cost of the [fix for wider patterns](wider-pattern-missed-unused-directories.md), which stays: without it,
`[0-9]*/input.txt` silently selects a subset. The two cases differ only in those names, which a bundle does not disclose.

**Test.** `bundles/unrelated_directory_fails_narrower_pattern.py`, expected to fail.

**Cost.** There is no fix, and no attempt is recorded.
