# A secret in a URL's path was exported

**Found by** the review of the known issues.

**Symptom.** The bundle held the whole URL, which the notebook had read from a file.

**Cause.** Only the user information and the query were examined, by a list of names.

**Fix.** `bundle/private_urls.py` exports an HTTP URL only if the bundle shows its words anyway. Any other becomes an observation
that never holds.

**Rejected.** Assuming a withheld URL unchanged, which could give a stale answer. Making the read volatile, which would end reuse
for a catalogue of URLs.

**Test.** `test_url_is_exported_only_if_the_bundle_shows_it`.

**Cost.** The partner repeats such work, also for a public URL. An export now reads the observations of every task.

**Failed attempt for the store.** A cell became volatile, and saved no URL, if the path had words that its source and small variables lack. The script
passed. But a cell that reads public URLs from a file then ran again after an edit of the next cell, so it was undone. The two cells make the
same accesses. The store [still has the URL](secret-url-path-was-saved.md).
