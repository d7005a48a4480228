# An interrupt during `os.system` was lost

**Found by** the independent test of contracts with other systems.

**Symptom.** After Ctrl-C or Jupyter's interrupt, a program that handles SIGINT exited with 1, and the cell was saved with its partial output.

**Cause.** system(3) ignores SIGINT in the caller, and the hook recognized an interrupt only by the status.

**Fix.** During work, `os.system` starts the shell itself and keeps the handler ([design](../interrupted-work.md)).

**Test.** `interrupted_os_system_is_saved.py`.
