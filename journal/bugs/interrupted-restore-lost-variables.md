# An interrupted `%recell restore` left no variables

**Found by** the review of the kernel.

**Symptom.** After an interrupt, the kernel had neither its own variables nor all of the checkpoint's.

**Cause.** The command clears the state, then appends the checkpoint's cells one by one.

**Fix.** The first interrupt is delivered after the last cell. A second one still stops the command at once, so that an outage cannot block the kernel.

**Failed attempt.** Deferring alone passed its test, but the independent test of bundles ran the original script, which sends real signals, and it still failed. It lost the variables in 4 of 12 further runs. The signal ended a `getcwd` that waited for the supervisor with EINTR, and no KeyboardInterrupt replaced that error. The restore now starts again after an InterruptedError. SA_RESTART was rejected, because a blocked wait would then not see a second interrupt.

**Left.** In 24 runs after that, none lost its variables, but 3 got no reply within 30 s. ipykernel sends none if the interrupt arrives in its own code around `do_execute`; that cause is inferred. This has no test.

**Test.** `test_interrupted_restore_finishes` in `tests/notebook/test_jupyter_kernel.py`.

**Cost.** One interrupt no longer shortens a restore.

**Attempts.** None is recorded for what remains open.
