# A rebuilt library of a local extension module was missed

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** `model.so` links `libphysics.so`, which is rebuilt, in the project or in a copy.

**Effect.** Cells that called the module were restored, and a copy reused the original's tasks.

**Cause.** The module counted by its own file. A task recorded the library under the original's absolute path.

**Fix.** The module's identity has the digests of the libraries that it links, except those of the system and the Python environment. The ELF reader moved to `fingerprint` for this. A worker still verifies only the module's own file, since its copy of a site library may differ.

**Test.** `test_library_that_an_extension_module_links_counts` in `tests/reruns/test_module_identity.py`.
