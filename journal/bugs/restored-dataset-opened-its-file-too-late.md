# A restored dataset lost the file that a cell removed or replaced

**Found by** the independent test of open handles.

**Trigger.** A cell opens a netCDF file with xarray and is restored. A later cell removes the file and writes a new version from the dataset,
or renames another file over it and reads the dataset.

**Effect.** The file was removed and the cell raised `FileNotFoundError`, so the data was lost. After a rename, the dataset read the new file.

**Cause.** The original dataset has its file open. A restored one opens the path at its first read.

**Fix.** `notebook/restored_datasets.py` opens a restored dataset's file before `os.remove` or `os.rename` of its path or a parent, and before
any program starts. A dataset that the notebook closed is saved as closed, and stays so. Opening every file on loading was rejected, because
it would open the files of `open_mfdataset` in each run. A cell that leaves a dataset on a replaced file is volatile: with the first change
alone, it was restored, and the next reader of the dataset failed with a `ReplayError`.

**Test.** `tests/notebook/test_restored_datasets.py`, and `tests/reruns/cases/open_handles.toml` with and without `--replace`.

**Cost.** That cell runs every time. Closing a dataset, and reading it afterwards, count as changes of its variable.

**Not covered.** See [the later fix](unloaded-dataset-lost-its-file.md).
