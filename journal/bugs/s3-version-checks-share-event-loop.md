# S3 version checks shared fsspec's event loop

**Found by** the independent test of S3, HTTP, etcd and SLURM.

**How it showed.** Reading 32 objects at once hung. After one object had changed, its cell executed in every run.

**Cause.** The reads filled the loop's executor while they waited for versions, whose requests needed that executor. Checking a
saved record also started fsspec's threads before the tracer, so later reads on them were volatile.

**Fix.** Versions are fetched on a separate loop, whose threads belong to the engine. A larger executor would only have moved the
threshold.

**Test.** `test_concurrent_s3_reads_finish_and_are_saved_after_a_change`.

**Cost.** One more event loop in a process that reads S3. Not measured.
