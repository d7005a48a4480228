# A function that another library held survived its package's upgrade

**Found by** the independent test of notebooks.

**Trigger.** A cell registered a package's function in PyYAML, pandas or fsspec, and a later cell used it without naming the package.

**Cause.** The digest of the change, or the option's setting, only names the function, and no import leads to its package.

**Fix.** When such a change is made, replayed or applied, the packages that it references become inputs of the changed library.
Putting the versions into the digest was rejected: after `accept-environment`, a replay would have looked nondeterministic.

**Test.** `tests/identity/test_package_upgrades.py`.
