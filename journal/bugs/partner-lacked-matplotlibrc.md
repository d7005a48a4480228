# A partner's plots ignored the author's `matplotlibrc`

**Found by** the independent test of the operator's tools.

**Symptom.** A cell at a partner used matplotlib's defaults, and succeeded.

**Cause.** The repeated import of a restored cell is not traced, so nothing noticed that the file was absent.

**Fix.** A cell that reads matplotlib's options fails if the `matplotlibrc` beside the notebook is assumed and absent. That
would fail every plot, so each bundle now has the file, unless it is excluded, changed or not found by the export.

**Test.** `test_partner_never_uses_matplotlib_without_the_authors_configuration`.

**Cost.** A bundle includes the `matplotlibrc` even without `--with-inputs`, and a partner's plots fail if it was left out.
