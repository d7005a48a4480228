# A cleanup of a worker's TMPDIR failed valid writes

**Found by** the independent test of the core.

**Symptom.** A task's write raised FileNotFoundError, and its fallback was saved.

**Cause.** An idle task process kept the path of its deleted staging directory.

**Fix.** Without that directory, files are staged beside their destination. An attempt whose staging directory disappears is abandoned and repeated. No test covers a removal during an attempt.

**Test.** `tests/outputs/regressions/removed_staging_directory_fails_task.py`.

**Cost.** A few `stat` calls per task that writes files. Not timed.
