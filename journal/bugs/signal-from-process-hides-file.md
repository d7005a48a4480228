# A signal from another process hides a file from native code

**Found by** the independent stress test.

**Symptom.** With a Python handler for `SIGUSR1` and 200 signals, 57 native `access` calls failed for an existing path.

**Cause.** A signal interrupts a call until the supervisor has received it. Linux then restarts the call only with `SA_RESTART`, and the supervisor never learns of it.

**Fix.** Work is volatile if a handler without `SA_RESTART` runs during it, under the notification transport. That run can still show the failed call, with the reason, but nothing is saved.

**Failed attempt.** Every handler got `SA_RESTART`, with the thread that [periodic timers](periodic-timer-hid-files-from-native-code.md) use to end blocked waits.
No `access` failed. But that thread cannot tell whether a signal has arrived, so a native `usleep` failed in work that had only installed a handler. That is more common than the bug.

**Test.** `tests/tracing/test_signal_handlers.py`.

**Cost.** Work that handles `SIGCHLD`, an alarm or a batch system's warning runs again if the signal arrived. `signal.siginterrupt(number, False)` avoids that.
