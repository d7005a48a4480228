# An identical upload to S3 reran `pd.read_parquet`

**Found by** the independent test of [the times of S3 objects](s3-time-is-stale.md), by comparing 12 cells before and after that change.

**Trigger.** One cell wrote a Parquet file to S3 and the next read it. The reader executed in a later, unchanged run. Any other identical upload did the same.

**Cause.** pyarrow calls `info`, so the object's time became an input. A replay repeats uploads, which is the likely source of the new time.

**Fix.** pyarrow keeps only the type and the size of s3fs's reply, so its two calls keep the narrow version. Dask's readers still rerun.

**Test.** `test_time_of_an_s3_object_is_an_input_of_the_calls_that_return_it` in `tests/tracing/test_network_inputs.py`.
