# An edit of an audited package in site-packages was no input

**Found by** the review of the manual's limits.

**Trigger.** A user edits a Python file of an installed package such as xarray or eofs.

**Effect.** Cells and tasks were restored with the old results.

**Cause.** Only unaudited packages were compared with their RECORD, to save `stat` calls.

**Fix.** All are, except those that run the engine. The task group carries the client's digests, so a task process examines
an audited package only if its own differs. A file that contains the conda prefix is left out, because conda rewrites it at
installation.

**Test.** `test_edit_of_an_audited_package_reruns_cells_and_tasks` in `tests/identity/test_installed_libraries.py`.

**Cost.** One pass over numpy, pandas, xarray, Dask, SciPy, matplotlib, netCDF4 and fsspec takes 19 ms of CPU time on a local
disk. It was not measured on a shared file system, where each `stat` can be a round trip.
