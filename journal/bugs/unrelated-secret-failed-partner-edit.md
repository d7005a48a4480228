# An unrelated secret failed a partner's edit

**Found by** the independent test of the fixes to bundles.

**Symptom.** With `DATABASE_URL` or `API_KEY` in the author's `.env`, an edit that used geopandas or rasterio failed.

**Cause.** Since 33d7b62a, a name that resembled a library's file name or constants counted as a read.

**Fix.** Such a match no longer fails work. It still invalidates saved results when the variable changes.

**Tests.** `test_name_in_a_binary_is_no_read_of_a_withheld_variable`, `tests/bundle/regressions/unrelated_secret_fails_partner_edit.py`.

**Cost.** [Compiled code can find a withheld variable unset](library-missed-withheld-variable.md) again.

**A program's name.** A withheld `SORT_LOGIN` failed a new cell that ran `sort`. A compiled program now fails work only if it or one of its libraries
contains the prefix (`test_program_needs_no_withheld_variable_that_only_starts_with_its_name`). The rest of the rule stays, because `getenv` cannot be observed:
without it, `tar` would silently run without a withheld `TAR_OPTIONS`.
