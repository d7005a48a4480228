# A shell's own `kill` prevents reuse

**Found by.** The independent test of the fixes to tasks.

**Symptom.** A task that runs `monitor & model; kill $!` executes after every threshold edit.

**Cause.** [The check for killed programs](shell-hides-killed-program.md) sees the signal but not its sender.

**Fix.** Open. Undoing the check would save truncated outputs, which is worse.

**Failed attempt.** Intercepting `kill` revealed the sender, and the script passed. But when `sh` stopped five programs in a row, 8 of 200
calls failed with `EINTR` and left their programs running. None failed without the tracer.

Exempting SIGTERM, or background programs, was not tried: it would save the truncated output of `model & wait` after an operator or a memory watchdog ended `model`.

**Test.** `tests/known_bugs/scripts/tracing/stopped_background_program_prevents_reuse.py`, which is expected to fail.

**Cost.** There is no fix yet, so such work runs every time.
