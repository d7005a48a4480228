# An open dataset gave another version of its file than under ipykernel

**Found by** the independent tests of Dask and of Jupyter.

**Trigger.** A chunked dataset's file is replaced by `os.replace`. Or a kernel has a netCDF file open, the file is overwritten in place, and the cells
run again.

**Effect.** Tasks read the new file with the old metadata. In the second case HDF5's old buffers were saved under the new file's digest, and survived
a restart.

**Cause.** Tasks open the path again. Nothing compared an open with the earlier ones of the same inode.

**Fix.** A dataset whose open file was replaced cannot be serialized, so its part of a graph runs in the kernel. A cell that reads an HDF5 file which
changed while the process had it open is volatile.

The first version also refused the dataset that a task had opened on its own staged file (`task_returns_dataset_that_it_wrote`).
The opens of tasks and sandboxes are now left out.

**Test.** The last two tests in `tests/notebook/test_read_handles.py`.

**Cost.** Each Dask computation examines the paths of xarray's open files, at most 128 by default.
