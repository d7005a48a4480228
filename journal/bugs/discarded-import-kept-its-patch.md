# A kernel saved results under the patch of a discarded import

**Found by** a review of the fix for stale local modules.

**Symptom.** After `import some_patch` was deleted and `%recell update` had run, cells still used the patched library and were saved as if it were
unpatched. If the import stayed in an edited cell, it was saved without its patch.

**Cause.** An installed package cannot be unloaded, and importing it again changes nothing that the kernel could see.

**Fix.** The kernel remembers which libraries the discarded import changed. A cell that imports the package again extends their lineages. Until then,
their users are volatile.

A cell that repeats all imports of the discarded one gets its lineages, so that later cells stay saved.

**Test.** `test_patch_of_an_installed_package_outlives_an_update_but_reaches_no_run` in `tests/notebook/test_kernel_modules.py`.

**Cost.** Cells that use the patched library run every time until the package is imported again or the kernel restarts.
