# A second import was hidden by the first

**Found by** the independent test of bundles.

**How it showed.** The partner imported a corrected bundle, ran the notebook of the first import under the imported name,
and got the old results.

**Cause.** The namespace in the notebook's metadata always preceded that of the name.

**Fix.** If both bundles were imported under the name of the run, the name's namespace is used, with a notice. Always
preferring it would hide a new bundle
from a partner who runs under a name of their own.

**Test.** `test_imported_name_means_its_last_bundle`.

**Cost.** One catalog request when the two namespaces differ.
