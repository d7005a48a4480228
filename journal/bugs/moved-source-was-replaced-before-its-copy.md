# A publication replaced a moved file before it wrote the copy

**Found by** a review of the code.

**Trigger.** A task moves a file and rewrites the source path, or exchanges two files, and the client is killed or meets a full disk while
it publishes.

**Effect.** The original content was at neither path.

**Cause.** The publisher ordered files by `REPLACES_INPUT`, but nothing set that flag.

**Fix.** The recorder sets it, and lists those files in the order of their last change. The first of two exchanged files, and an input that
must be overwritten in place, get a backup.

**Test.** `test_interrupted_publication_keeps_every_file_that_plain_python_keeps` in `tests/outputs/test_random_runs.py`, which kills the
publisher, or fails it with ENOSPC, at each step.

**Cost.** Files that replace inputs are published one at a time. Not measured.
