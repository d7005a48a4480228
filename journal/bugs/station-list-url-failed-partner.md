# A public URL from a station list failed a partner's run

**Found by** the independent test of the fixes to bundles.

**Symptom.** The export withheld a URL such as `725030-14732.csv`, so the partner's unedited run failed without the list, and executed with it.

**Cause.** The store had [a digest in place of the URL's token](secret-url-path-was-saved.md).
The export did not find that token whole in the bundle's sources, outputs and variables.

**Fix.** That change was undone.

**Test.** `tests/bundle/regressions/station_list_url_fails_partner.py`, also with `--with-inputs`.

**Cost.** The store again holds a secret in a URL's path.
