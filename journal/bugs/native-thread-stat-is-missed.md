# `stat` on an early native thread is missed

**Found by** the review of the known issues.

**Symptom.** A cell is restored after a change to a file that a native thread examined with `stat`.

**Cause.** A native thread that is [older than the tracer](../system-call-tracing.md#threads-older-than-the-tracer) counts as active only if it reads.

**Failed attempt.** Any CPU time counted. A `fork` at the tracer's start ended OpenBLAS's pool, so matrix products stayed reusable, and the
test passed. But after `import pyarrow` in `sitecustomize`, a cell that only built an Arrow array ran every time. It was undone, because that
set-up is likelier than the bug's.

This is [a limit](../limits-of-observation.md).
