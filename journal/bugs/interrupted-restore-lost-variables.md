# An interrupted `%recell restore` left no variables

**Found by** the review of the kernel.

**Symptom.** After an interrupt, the kernel had neither its own variables nor all of the checkpoint's.

**Cause.** The command clears the state, then appends the checkpoint's cells one by one.

**Fix.** The first interrupt is delivered after the last cell. A second one still stops the command at once, so that an outage cannot block the kernel.

**Test.** `test_interrupted_restore_finishes` in `tests/notebook/test_jupyter_kernel.py`.

**Cost.** One interrupt no longer shortens a restore.
