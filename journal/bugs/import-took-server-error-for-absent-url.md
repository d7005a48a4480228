# An import took a server's error for an absent input

**Found by** the differential fuzzer, at seeds 105003, 105006, 105012 and 105014 with `--external --partner-cluster`.

**Symptom.** While a URL answered 503, a partner got the author's result, although the author's own run executed the cell. Reading the code showed
two more cases. A changed body without a strong ETag also kept the author's result. After a 404, an edited cell that caught the error saved its
fallback, beside restored cells that had read the data.

**Cause.** Every failure to get a version counted as absence, but the sharing manual assumes only absent inputs and checks present ones. The check
that fails work which misses an assumed input covered only files.

**Fix.** A status of 408, 429 or from 500 on, and a response without a strong ETag, count as a change. A URL that answers 404 or 410, denies access or
cannot be reached is still assumed. Work that gets 404 or 410 for an assumed HTTP URL fails.

**Failed attempt.** The fuzzer was first changed to send partners no error status, which hid the bug. It sends them again. Its reference is plain execution
for 503. For 404 it models the documented rule: a read through fsspec of a URL that the bundle lists gives the exported body, or its cell fails.

**Test.** `tests/bundle/test_url_inputs.py`. The four seeds pass their 6 edits.

**Still open.** Work that catches the error of a denied or unreachable URL, or of an absent S3 object, does not fail. The first two are volatile, and leave
no observation to compare. Work may delete an S3 object itself. The test's case for 403 is expected to fail. A server error from S3 still counts as unreachable.

**Cost.** While a server, or a proxy for plain HTTP, answers with such a status, a partner's work that read the URL executes and usually fails. The imported
results are reused again afterwards.
