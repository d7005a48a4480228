# A deleted dataset locked its file

**Found by** the independent test of cells.

**Symptom.** A cell read a dataset and deleted or rebound its variable. `to_netcdf` then failed, and a program left 0 bytes.

**Cause.** The earlier value of a variable that a cell has read is kept until the cell is captured.

**Fix.** Before a program starts or xarray writes a file, the file managers that only such values reference are closed.

**Tests.** `test_released_dataset_does_not_lock_its_file`, `test_selection_of_released_dataset_keeps_its_file`.

**Cost.** Such a cell searches the variables for up to 200,000 objects. Beyond that, and for other writers, the file stays open.
