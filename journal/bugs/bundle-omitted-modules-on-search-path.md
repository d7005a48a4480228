# A bundle lacked modules that were imported through `sys.path`

**Found by** the independent test of bundles.

**How it showed.** After `sys.path.insert(0, 'src'); import indices`, the partner's run failed with ModuleNotFoundError.

**Cause.** The checkpoint took the whole name of the read, which includes the search path, for the module's name.

**Fix.** It looks the module up under that search path, as the lookup of the cell does.

**Test.** `test_bundle_has_the_modules_of_an_extended_search_path`.

**Cost.** Checkpoints hold those sources.
