# A search in a local package found less at a partner

**Found by** the tester of the partner's checks.

**How it showed.** `pkgutil.iter_modules(plugins.__path__)` gave fewer modules, and `find_spec` missed a namespace package.

**Cause.** A package's `__path__` counted as an absolute literal, and a namespace package has no file to probe.

**Fix.** The directory of a loaded package counts as derived from the notebook's. `find_spec` probes a namespace package's
directory, found or not.

**Test.** `module_search_misses_local_package.py`.
