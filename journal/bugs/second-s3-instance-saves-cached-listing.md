# A cached S3 listing was saved under the present version

**Found by** the independent test of contracts with other systems.

**Trigger.** A cell listed a prefix through two instances of `S3FileSystem` with equal public options, after an object was added.

**Effect.** The second instance answered from the cache of an earlier cell. The wrong result was restored after a restart too.

**Cause.** The cache was cleared only when the version was fetched, which happens once for both instances.

**Fix.** Each instance's cache is cleared at its first use of each subject in an observation.
A wrong guess was that s3fs's cache of `metadata` has the same effect. Only `setxattr` fills it, and the hook was removed again.

**Test.** `test_cache_of_a_second_s3_instance_is_not_used` in `tests/tracing/test_network_inputs.py`.
