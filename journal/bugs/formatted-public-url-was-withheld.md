# A public URL with a formatted number was withheld

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Symptom.** The partner repeated the tasks that read `precip{year}.csv`, or failed without the server.

**Cause.** `precip2020` counted as one unknown word.

**Fix.** One number of up to ten digits may be joined to known words. Splitting at every digit would export hexadecimal tokens.

**Test.** `tests/bundle/regressions/formatted_public_url_is_withheld.py`.

**Cost.** A secret in a URL that consists of known words and one number of up to ten digits is no longer withheld.
