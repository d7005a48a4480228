# `%load_ext` prevented reuse between Jupyter and `recell run`

**Found by** the independent test of the clients.

**Symptom.** With `%load_ext autoreload`, every cell that a kernel had saved executed after a threshold edit.

**Cause.** All loaded extensions were one item of the shell's settings, and only a kernel has `storemagic`. The replay's change therefore had another digest.

**Fix.** Each extension is an item of its own.

**Test.** `test_run_reuses_cells_of_kernel_that_loaded_an_extension` in `tests/notebook/test_kernel_modules.py`.

**Cost.** The shell's settings have one item per extension instead of one in all; not measured.
