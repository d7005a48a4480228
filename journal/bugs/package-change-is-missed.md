# Upgrades of packages without usual metadata were missed

**Found by** the independent test of notebooks.

| Installation | Cause | Fix |
|---|---|---|
| An egg, or a `site-packages` that a cell adds to `sys.path` | It was a library by its path, so its source was untracked, but no scanned distribution gave it a version. | It counts by its RECORD, or else its files, wherever the present `sys.path` finds it. |
| The same version, built again with other data | Only the RECORD lines of code were hashed. | All lines count, except those that differ between installations. |
| `NAME.egg-info` | Its version was the constant "unknown". | The version comes from PKG-INFO, and the module also counts by its files. The version alone was stale in a preloaded process, after an upgrade in place. |

Two designs were not built. Treating such packages as local modules would send a whole xarray to tasks by value. Scanning the
added directory would change the library directories during a run, which several caches assume to be constant.

**Test.** `tests/identity/test_package_upgrades.py`.
