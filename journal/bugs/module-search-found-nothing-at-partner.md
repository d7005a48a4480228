# A search for local modules found nothing at a partner

**Found by** the independent test of bundles.

**How it showed.** After a threshold edit, `pkgutil.iter_modules(['plugins'])` was empty and `importlib.util.find_spec` gave None.

**Cause.** A successful `find_spec` recorded nothing about the file. `iter_modules` recorded nothing for an absent directory, and
an absolute path for a present one.

**Fix.** Both record a probe, relative to the notebook. The partner gets an error that names the path; the modules are not added
to the bundle.

**Test.** `module_discovery_finds_nothing_at_partner.py`.
