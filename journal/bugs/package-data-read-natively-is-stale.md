# A package's data that native code read was no input

**Found by** the independent test of notebooks.

**Trigger.** netCDF4, pyarrow or `cat` opened a file of an installed package, which was then upgraded.

**Cause.** The supervisor ignores the library directories, and only Python's audit event stood in for it there.

**Fix.** The supervisor notes each open there that is not of code or metadata. The traced process drops the paths that Python
opened, because it knows their callers: xarray imports every backend, and their own files must not count. The others make their package an input.

**Cost.** Work whose only file is such a data file now needs a recorder. Listings and probes in a package remain unobserved.

**Test.** `tests/identity/test_package_upgrades.py`.
