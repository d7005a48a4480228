# A file that h5py read and then overwrote was no input

**Found by.** The independent test of tasks.

**Symptom.** A task that doubled the value in `state.h5` was reused after the user replaced the file, and overwrote it.

**Cause.** netCDF and HDF5 open a file once or twice before they truncate it, and those opens are withdrawn. A real read
through h5py has the same flags.

**Fix.** HDF5 calls `lstat` after an open that it uses and never after a tentative one, so a probe ends the sequence. All
opens must come from one thread, and a read-only one is tentative only if netCDF is loaded. A failed read has no `lstat`, so
a hook on h5py probes the path.

**Attempts and alternatives.** Requiring that no bytes were read made an overwriting `to_netcdf` run every time, in the
independent test's prototype. Native code that reads the file itself with `fopen`, on the thread that then overwrites it
through netCDF or HDF5, can still look tentative.

**Test.** `test_hdf5_file_that_is_read_and_then_overwritten_is_an_input` in `tests/tracing/test_output_probes.py`.

**Cost.** None is known; it was not measured.
