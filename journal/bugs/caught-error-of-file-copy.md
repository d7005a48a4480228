# A fallback after a failed copy of a `recell.File` was saved

**Found by** the independent test of the core.

**Symptom.** A worker's disk was full. A task caught the OSError, and every later run got its fallback.

**Cause.** The local copy is written without tracing, so its errors were not observed.

**Fix.** Work is volatile if that copy raises.

**Test.** `tests/outputs/regressions/caught_error_of_file_copy_is_saved.py`.

**Cost.** None.
