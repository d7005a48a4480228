# Cancelled tasks were reported as failed, with an internal traceback

**Found by** the independent test in JupyterLab.

**Symptom.** After `%recell cancel`, the cell said `ran task f, which failed`, and `refs.result()` first showed a SerializationError.

**Cause.** Every error counted as a failure. The attempt to save the Refs raised their shared exception inside a handler, which became its context.

**Fix.** The reason is `was cancelled`, and serialization removes that context.

**Test.** `test_cancelled_tasks_are_reported_as_cancelled` in `tests/notebook/test_jupyter_kernel.py`.

**Cost.** The reason's text changes, which matters only to a program that matches it.
