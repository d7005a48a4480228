# Open: an edit of the first cell that opens a dataset executes all later Dask users

**Found by.** The independent test of clients.

**Symptom.** With xarray plugins such as rioxarray installed, the edited cell recorded a change of the "state of dask" below a
restored import cell, which its first run had not.

**Cause.** A plugin imported `dask.array`. The end of a nested import started the watch of `dask.array.core` while `dask.array`
was still executing, so its later entries in `_HANDLED_FUNCTIONS` counted as the plugin's patch. The watch waited only for the
import of a top-level package.

**Attempt.** The new modules of an audited package were watched only once none of them was being imported, and the script passed.
The independent test of that change then got a stale answer: while a thread imported `scipy.stats`, a cell's assignment to
`scipy.constants.g` counted as initial state. That is worse than the rerun, so the change was undone.

**Test.** `tests/known_bugs/scripts/reruns/plugin_import_reruns_dask_users.py` is expected to fail. `tests/reruns/regressions/patch_during_thread_import_is_missed.py` guards against the stale answer.

**Cost.** There is no fix.
