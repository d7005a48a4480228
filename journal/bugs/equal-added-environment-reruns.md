# A colleague's equal `site-packages` on `sys.path` reran its users

**Found by** the independent test of packages outside the scanned directories, with one wheel that pip installed into two environments.

**Cause.** Such a package counted by its whole RECORD. That has the digests of scripts and of `direct_url.json`, which contain paths.

**Fix.** The lines that differ between installations are left out, by the function that identifies a build.

**Test.** `test_equal_environment_at_another_path_reruns_no_use_of_its_package` in `tests/identity/test_package_upgrades.py`.
