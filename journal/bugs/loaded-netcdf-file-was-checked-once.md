# A loaded netCDF variable read a file that changed after its check

**Found by** the independent test of Dask. The independent test of bundles found the refusal.

**Symptom.** After `cp` or `mv` over an input, a second computation, or the first read of an unchunked variable, gave the new values. At a partner, a variable
with saved blocks could not be loaded without its files.

**Cause.** The file was compared once, at decoding, and the file manager then held a plain path.

**Fix.** The manager carries its check, also in pickles and tasks, and applies it around each read (`fingerprint/bound_managers.py`). Decoding needs no file.

**Test.** `checkpoint_array_reads_netcdf_file_changed_after_its_check.py` and `saved_netcdf_variable_cannot_be_loaded.py` in
`tests/dask_integration/regressions/`.
