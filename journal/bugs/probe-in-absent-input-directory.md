# A test for an unused file passed if its whole directory was absent

**Found by** the generated comparison of author and partner.

**How it showed.** With seed 6, a partner without `in/` tested for `in/tas_2000.csv`, which the author had but never used, and got
0 for 4.

**Cause.** The check stopped at the highest absent directory. That was a known name, so the shapes inside it were never compared.

**Fix.** The check descends through the directories that the author is known to have.

**Test.** `test_partner_gets_the_authors_answer_or_an_error[6]`.
