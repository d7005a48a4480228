# A cell that wrote a file is restored for a colleague who may not write it, so its fallback never runs

**Found by** an independent test of the operator's tools and accounts.

**Trigger.** A cell tries to write a marker in a shared directory, and chooses a local directory on PermissionError. Alice may write there, and Bob
may not. With --task, a task does it under a service account.

**Effect.** Bob gets Alice's choice, "shared". His own process would choose "local".

**Cause.** tracing/outputs/effects.py skips a file whose content already matches, without a test of write permission. Only the inputs of saved work
are checked for access.

**Fix.** Reused work executes again if one of its files is in another user's directory and is not writable. A user's own write-protected
outputs are still restored.

**Cost.** One `stat` for each directory of reused outputs. Not measured.

**Test.** `tests/accounts/regressions/restored_write_ignores_colleagues_permission.py`.
