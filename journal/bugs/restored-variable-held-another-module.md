# A restored variable held another module of the same name

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** A notebook imports two files named `config.py`, and removes the first from `sys.modules`.

**Effect.** After a restore, both variables were the second module, and the wrong result was saved.

**Cause.** A module was saved as `import_module(name)` whenever that name was in `sys.modules`.

**Fix.** A local module whose name leads elsewhere is saved by value. A cell that takes the name of an earlier cell's module first loads the variables that hold the old one, and counts as a reload.

**Test.** `tests/reruns/regressions/restored_module_variable_is_another_module.py`.

**Cost.** That second cell executes in every run. A single cell that loads both is restored.
