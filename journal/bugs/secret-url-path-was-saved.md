# A secret in a URL's path was saved in the store

**Found by** the review of the known issues.

**Symptom.** The store held the whole URL, in an observation or in the reason why the work was volatile.

**Cause.** The check of a version needs the URL.

**Fix.** `tracing/observations/url_references.py` replaces each token that the work may have copied from an environment variable or a small
text file by its digest, and names that source. A check finds the token there. An export finds a public one among the bundle's own texts.

**Tests.** The `url_path` routes of `test_secret_is_neither_saved_nor_exported`, and `test_url_with_a_copied_token_is_checked_through_its_source`.

**Cost.** Work that reads a URL reads its small inputs once more. Messages show an ellipsis for such a token, even a public one. An export
withholds the URL unless the bundle shows that token whole. A cell runs every time if it sets the variable, or deletes the file, from which
its own tasks copy a token.

**Left.** A token that the work decodes, or gets from a program, a server or an earlier import, is saved (`test_decoded_token_in_a_url_is_not_saved`).
Saving no such URL [ended the reuse of public ones](secret-url-path-was-exported.md).
