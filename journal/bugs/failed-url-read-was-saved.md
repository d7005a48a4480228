# A result computed from an HTTP or S3 error was saved under the object's valid ETag

**Found by** the independent test of the contracts with other systems.

**Trigger.** One 503 during `fs.exists`, or a read error that the work catches.

**Effect.** The incomplete result was restored for good.

**Cause.** The version came from a separate request, and the real one was exempt whatever its outcome. So were requests for immutable URLs.

**Fix.** A failed request, a status other than 404, 405, 410 and 416 from 400 on, and an exception from the read make the work volatile.

**Test.** `test_failed_read_of_a_versioned_url_is_volatile` and the three tests after it in `tests/tracing/test_network_inputs.py`.

**Cost.** Work whose library retried a failed HTTP request runs once more.
