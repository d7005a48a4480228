# A configured S3 key was saved with each file system

**Found by** the independent test of the operator's tools.

**Trigger.** The key was in `FSSPEC_S3_SECRET` or fsspec's configuration directory, and a variable or task argument referred to a bucket.

**Effect.** The key was in the store, and a partner read it from the imported variable.

**Cause.** fsspec merges its configuration into `storage_options`, which it pickles. An open HTTP file has a second copy.

**Fix.** `fingerprint/file_systems.py` omits each option that equals the configured one, except a list of public ones. A digest of the
omitted options other than S3 credentials keeps differently configured instances apart. Tasks get the client's configuration in the view,
which is never stored.

**Test.** The `fsspec_*` and `zarr_store` routes in `tests/bundle/test_secrets.py`.

**Cost.** A loaded file system has the configuration of the process that loads it.
