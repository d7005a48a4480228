# A local module from `sys.modules` was no input

**Found by** the differential fuzzer, seed 84003 with `--edits 9 --opaque --indirect`.

**Trigger.** A cell reads or changes a local module as `sys.modules["helpers"]`, and the module is then edited.

**Effect.** The cell was restored, with the value from before the edit.

**Cause.** A cell that can look up a module counted as using every installed library, but no local module.

**Fix.** It also uses every local module that has been imported.

**Test.** `test_local_module_that_is_looked_up_by_name_is_used` in `tests/notebook/test_kernel_replays.py`.

**Cost.** Such a cell executes again after an edit of any local module.
