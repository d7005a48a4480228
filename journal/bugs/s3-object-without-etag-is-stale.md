# An S3 object without an ETag counted as unchanged

**Found by** the independent test of contracts with other systems, with a gateway that sends an empty ETag.

**Cause.** Any text was accepted as a version. A missing header even equalled the version of an absent object.

**Fix.** S3 inputs and outputs need a strong ETag, as HTTP does. Otherwise the work is volatile.

The review of this fix found a neighbour: the version was fetched before and after the work, so an object that had other
content only in between went unnoticed. The ETag of each reply that the work receives is now compared with the version.
Listings have no such check.

**Test.** `test_s3_reply_that_no_etag_covers_is_volatile` in `tests/tracing/test_network_inputs.py`.
