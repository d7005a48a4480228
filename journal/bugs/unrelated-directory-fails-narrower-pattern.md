# An unrelated directory fails a partner's narrower pattern

**Found by** the independent test of the fixes to bundles.

**Symptom.** A partner who has all inputs selects some with `*ssp5*/mean.txt`. The cell fails, because the author has an unused `docs/`.

**Cause.** The bundle lacks the names of unused directories, so the pattern may select one.

**Fix.** [The rule for incomplete inputs](../incomplete-inputs.md): the bundle has the shapes of those names, and `docs` has no digit.

**Test.** `tests/bundle/regressions/unrelated_directory_fails_narrower_pattern.py`.
