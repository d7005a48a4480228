# A kernel saved results of stale local modules for everyone

**Found by** the independent test of Jupyter.

**Symptom.** After `%recell update`, `%recell undo` or a reload, cells ran with a module's old code, data or environment, and `recell run` restored
them. An import was saved without the files that it reads.

**Cause.** Discarding steps left their modules in `sys.modules`, and a reload took the new source as being in effect everywhere.

**Fix.** The kernel unloads the modules of discarded steps. A cell that can use a module that it cannot unload, that a discarded cell changed, or that
was reloaded from another source, is volatile. `recell run` starts a new process when it goes back over an import.

**Test.** `tests/notebook/test_kernel_modules.py`.

**Cost.** `%recell update` repeats local imports. After a helper edit under `%autoreload`, the cells that use that helper are not saved until `%recell
update`.
