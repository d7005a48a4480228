# A task that touched its input could not be published

**Found by** the seeded differential test of repeated runs.

**Trigger.** A task reads a file, touches it and rewrites it.

**Effect.** Every attempt failed with "another process changed".

**Cause.** `utime` reached the real file, and so changed the signature that the staged write required.

**Fix.** Changing the times or owner of an input ends staging.

**Test.** The scenario "input is touched and rewritten" in `tests/outputs/test_repeated_runs.py`.

**Cost.** Such a task writes in place from then on, so its outputs are not atomic and remain after a failure.
