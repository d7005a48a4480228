# A cell that set a part of its task's URL ran every time

**Found by** the independent test of the fixes to bundles.

**Symptom.** A cell that set `DATASET=era5_monthly`, from which its task built a URL, was never restored.

**Cause.** The store had [a digest in place of the URL's token](secret-url-path-was-saved.md).
The check looked for the token in that environment variable, which is unset before the cell.

**Fix.** That change was undone.

**Test.** `tests/bundle/regressions/url_token_of_cell_prevents_reuse.py`.

**Cost.** The store again holds a secret in a URL's path.
