# An edit of the first cell that opens a dataset executed all later Dask users

**Found by.** The independent test of clients.

**Symptom.** With xarray plugins such as rioxarray installed, the edited cell recorded a change of the "state of dask" below a
restored import cell, which its first run had not.

**Cause.** A plugin imported `dask.array`. The end of a nested import started the watch of `dask.array.core` while `dask.array`
was still executing, so its later entries in `_HANDLED_FUNCTIONS` counted as the plugin's patch. The watch waited only for the
import of a top-level package.

**Attempt.** The new modules of an audited package were watched only once none of them was being imported, and the script passed.
The independent test of that change then got a stale answer: while a thread imported `scipy.stats`, a cell's assignment to
`scipy.constants.g` counted as initial state. That is worse than the rerun, so the change was undone.

**Fix.** A module of an audited package is watched later only while the main thread is itself executing the body of one of that module's
parent packages. `scipy.stats` is no parent of `scipy.constants`, and an import on another thread delays nothing, so the attempt's stale answer
cannot occur. Exempting `_HANDLED_FUNCTIONS` as a registry was not tried: it would miss a cell that assigns one of Dask's own functions there.

**Test.** `tests/reruns/regressions/plugin_import_reruns_dask_users.py`, and `patch_during_thread_import_is_missed.py` beside it for the stale answer.

**Cost.** A walk of the stack for each new module below a package that is being imported; not measured. A change that another thread makes to
such a module before its parent's import ends counts as initial state, as it already did below a top-level package.
