# A signal from another process hides a file from native code

**Found by** the independent stress test.

**Symptom.** With a Python handler for `SIGUSR1` and 200 signals, 57 native `access` calls failed for an existing path.

**Cause.** A signal interrupts a call until the supervisor has received it. Linux then restarts the call only with `SA_RESTART`, and the supervisor never learns of it.

**Fix.** Open.

**Failed attempt.** Every handler got `SA_RESTART`, with the thread that [periodic timers](periodic-timer-hid-files-from-native-code.md) use to end blocked waits.
No `access` failed. But that thread cannot tell whether a signal has arrived, so a native `usleep` failed in work that had only installed a handler. That is more common than the bug.

**Not built.** Making work volatile whenever a handler runs would still show the wrong answer, and would discard the results of work that handles `SIGCHLD` or a batch system's warning.

**Test.** `known/known_signal_from_process_hides_file.py`, which is expected to fail.

**Cost.** There is no fix yet. The one attempt broke native sleeps.
