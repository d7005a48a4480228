# A partner who had all inputs and added one got `AbsentInputError`

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Cause.** A listing whose names the export could not recover had to have exactly the author's digest.

**Fix.** It may also have that digest without its newest entries, up to 64.

**Test.** `tests/bundle/regressions/new_input_fails_partner_with_all_inputs.py`.

**Left.** With more or older extra entries, the digest cannot show that the author's are present, and the run still fails.

**Cost.** Up to 64 more digests are computed for a listing that differs; not measured.
