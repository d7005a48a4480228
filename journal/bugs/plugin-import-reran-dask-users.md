# An edit of the first cell that opened a dataset executed all later Dask users

**Found by.** The independent test of clients.

**Symptom.** With xarray plugins such as rioxarray installed, the edited cell recorded a change of the "state of dask" below a
restored import cell, which its first run had not.

**Cause.** A plugin imported `dask.array`. The end of a nested import started the watch of `dask.array.core` while `dask.array`
was still executing, so its later entries in `_HANDLED_FUNCTIONS` counted as the plugin's patch. The watch waited only for the
import of a top-level package.

**Fix.** The new modules of an audited package are watched once none of them is being imported.

**Test.** `tests/tracing/test_partial_import_watch.py`, and `jupyter/plugin_import_reruns_dask_users.py` in `tests/known_bugs/fixed.txt`.

**Cost.** A patch that another package or thread makes to those modules during that import counts as their initial state,
as it already did during a top-level import.
