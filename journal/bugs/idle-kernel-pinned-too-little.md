# An idle kernel's pin missed live Refs and uncommitted steps

**Found by** the independent test of Jupyter and of storage.

**Symptom.** After `gc`, Refs in unsaved values failed, and the next commit replaced an intact checkpoint by an unreadable one.

**Cause.** The pin had only the last committed selection of steps.

**Fix.** It also reaches every step and all live Refs, Files and loaded checkpoints.

**Test.** `test_idle_kernel_keeps_live_refs_and_uncommitted_steps` in `tests/gc/test_session_guards.py`.

**Cost.** An open kernel retains its superseded executions. Not measured.
