# A shell's own `kill` prevents reuse

**Found by.** The independent test of the fixes to tasks.

**Symptom.** A task that runs `monitor & model; kill $!` executes after every threshold edit.

**Cause.** [The check for killed programs](shell-hides-killed-program.md) sees the signal but not its sender.

**Fix.** Open, and no change was tried. Undoing the check would save truncated outputs, which is worse. Intercepting `kill` would
reveal the sender, but an intercepted call can fail with `EINTR`, which would leave the program running.

**Test.** `tasks/stopped_background_program_prevents_reuse.py`, which is expected to fail.
