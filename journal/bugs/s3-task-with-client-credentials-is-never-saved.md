# Tasks that read a private bucket were never saved

**Found by** the independent test of contracts with other systems.

**Trigger.** The S3 credentials were in the client's environment, but not in the worker's.

**Effect.** Each run executed the tasks again, with the false reason that the object had changed.

**Cause.** The worker process checked the versions again after the task, with its own credentials.

**Fix.** The process that did the work checks them, when its observation ends.

**Test.** `tests/tracing/regressions/s3_tasks_with_client_credentials_are_never_saved.py`.

**Cost.** The check occupies the task's slot.
