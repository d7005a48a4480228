# In a script, a numba function gave another value in a task

**Found by** the review of the manual's limits.

**Trigger.** A global array changes after the script compiled the function.

**Effect.** The task used the new content, and the script the old.

**Cause.** Compilations were observed only in kernels and workers.

**Fix.** `import recell` observes them from when numba is imported.

**Test.** `tests/execution/regressions/script_numba_task_uses_present_globals.py`.

**Cost.** `import recell` adds a finder to `sys.meta_path`. A compilation before that import, or from `cache=True`, is
still unseen.
