# A catalog's libraries counted as used by every xarray cell

**Found by** the independent test of a scientist's workflow.

**Trigger.** A new row in an intake-esm catalog executed each later xarray cell with "state of polars changed". A
partner's Dask cell needed a replay of the catalog's cell, and failed.

**Cause.** intake registers a function with PyYAML, which Dask and numba import. That link led to intake-esm and polars,
whether or not the function was called.

**Fix.** A cell and its imports depend on a patching library only if a counted patch was called. Where inputs are
absent, such a link causes no replay in advance, and an execution that does call the patch is rejected.

**Test.** `tests/reruns/regressions/catalog_row_reruns_every_xarray_cell.py` and `tests/bundle/regressions/partner_edit_fails_after_intake_catalog.py
--chunked`.

**Cost.** Calls of such patches are counted, which was not measured, and a partner without the inputs is refused if one is called.
