# A colleague's equal `site-packages` on `sys.path` reran its users

**Found by** the independent test of packages outside the scanned directories, with one wheel that pip installed into two environments.

**Cause.** Such a package counted by its whole RECORD. That has the digests of scripts and of `direct_url.json`, which contain paths.

**Fix.** The lines that differ between installations are left out, by the function that identifies a build.

**Test.** `test_equal_environment_at_another_path_reruns_no_use_of_its_package` in `tests/identity/test_package_upgrades.py`.

**A neighbour.** Even an unchanged second run executed these cells, with the reason "module heat installed", unless a server had preloaded the libraries.
The library directories were cached at their first use. In a run that restored the cell which extends `sys.path`, that came later than in the run that executed it,
so the added directory was scanned in one run only. They are now cached before the first cell is restored.
`test_upgrade_is_noticed_in_each_kind_of_installation` failed for this in every run without such a server.
