# A periodic timer hid files from native code

**Found by** the independent stress test.

**Trigger.** Work has an interval timer, as a sampling profiler does, and native code tests or opens a file.

**Effect.** The call failed with EINTR, the file counted as absent, and the result was saved.

**Cause.** A signal interrupts a call until the supervisor has received it, and Python installs handlers without `SA_RESTART`.

**Fix.** The signal of a periodic `signal.setitimer` gets `SA_RESTART`. A thread interrupts the main thread's blocking calls with
`SIGRTMAX`, so that a handler can still end them.

**Attempts and alternatives.** `SA_RESTART` alone makes a watchdog unable to end a blocked `read`. A single signal, from `alarm` or another
process, can still interrupt one native call.

**Test.** `tests/tracing/test_interval_timers.py`.

**Cost.** A handler ends a blocked `read`, `wait` or lock up to 40 ms later.
