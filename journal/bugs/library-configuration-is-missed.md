# The configuration of Dask, matplotlib and fsspec was no input, and did not reach tasks

**Found by** the independent test of the known limits.

**Trigger.** An edit of `~/.config/dask/dask.yaml`, a `matplotlibrc`, `FSSPEC_*` or a `DASK_*` variable outside the array and dataframe
sections.

**Effect.** Cells and tasks were restored with the old results. Tasks used the worker's configuration instead of the client's.

**Cause.** The values at import counted as defaults, the files were ignored paths, and a worker imports these libraries once for all
clients.

**Fix.** `libraries/configuration_files.py` reads the configuration without importing the library, and the view carries it. Work observes a
digest of each group of options that it read, and a task process sets the client's values. Only the `DASK_*` variables of scheduling and
deployment remain exempt.

**Test.** `tests/notebook/test_library_configuration.py`.

**Cost.** Users with different settings share no work that reads them. A task no longer gets keys from the worker's own fsspec
configuration. The files of other libraries under `~/.config` remain ignored, because tracking a path also saves what is written to it,
which may be a credential.
