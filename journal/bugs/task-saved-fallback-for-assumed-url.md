# A task saved its fallback for an assumed URL

**Found by** the independent test of the fixes to bundles.

**Symptom.** A partner's task caught a 404, and its fallback was mixed with imported results.

**Cause.** The store had [a digest in place of the URL's token](secret-url-path-was-saved.md).
The import's assumption had the whole URL, so it did not match the task's observation.

**Fix.** That change was undone.

**Test.** `tests/bundle/regressions/task_saves_fallback_for_assumed_url.py`.

**Cost.** The store again holds a secret in a URL's path.
