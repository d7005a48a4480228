# An idle kernel blocked GC after another run of its notebook

**Found by** the independent test of the core.

**Symptom.** After `recell run` and a save in JupyterLab, the kernel's GC session stayed open.

**Cause.** The repeated commit was skipped as superseded, so no run had its checkpoint and the pin failed.

**Fix.** The pin then names the notebook's head, and lists the kernel's checkpoint beside it. The session stays open if the name was deleted or its head is in another
namespace, because GC marks a pin in the namespace of its run.

**Test.** `test_idle_kernel_releases_its_session_after_another_run` in `tests/gc/test_session_guards.py`.

**The deleted notebook** is [fixed too](idle-kernel-of-deleted-notebook-blocked-gc.md).

**Cost.** The pin keeps the notebook's head as well as the kernel's checkpoint.

**Attempts.** None is recorded for what remains open.
