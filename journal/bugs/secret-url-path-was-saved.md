# Open: a secret in a URL's path is saved in the store

**Found by** the review of the known issues.

**Symptom.** The store holds the whole URL, in an observation or in the reason why the work is volatile.

**Cause.** The check of a version needs the URL.

**Failed attempts.** Saving no such URL [ended the reuse of public ones](secret-url-path-was-exported.md).

Then the store got a digest in place of each token that the work may have copied from an environment variable or a small text file, and the
name of that source. A check found the token there. The secret's tests passed, but a public file name looks like such a token.
It [failed an unedited partner run](station-list-url-failed-partner.md), [let a task save a fallback](task-saved-fallback-for-assumed-url.md)
and [ended a cell's reuse](url-token-of-cell-prevented-reuse.md). It was undone, because the leak reaches only the site's own store.
A bundle still withholds the URL.

**Tests.** Expected to fail: `tests/bundle/regressions/secret_in_url_path_is_exported.py --store`, the `url_path` routes of
`test_secret_is_neither_saved_nor_exported`, and `test_decoded_token_in_a_url_is_not_saved`.

**Cost.** There is no fix.
