# A lazy value from `load_checkpoint` read changed files and edited code

**Found by** the independent test of Dask.

**Trigger.** A dataframe, bag, delayed call, raster or `da.from_zarr` array was computed after its file or local module
had changed. It gave the new values without an error. An absent store behind fsspec gave fill values, also to a
partner's edit.

**Cause.** Only netCDF and HDF5 handles with absolute paths and Zarr's `LocalStore` were bound to the checkpoint's
inputs.

**Fix.** Relative file handles and local fsspec stores are bound too. A step that may open any path runs only while the
files that the checkpoint's Dask cells read are unchanged, apart from those that the value checks itself. An array is
checked when it needs such a block, and other collections when they load. A value with a graph is refused if one of its
local modules was edited.

**Test.** `tests/dask_integration/test_bound_inputs.py`, and `tests/dask_integration/regressions/checkpoint_lazy_value_*.py`.

**Cost.** A change to an unrelated file that a Dask cell read also refuses a dataframe, or an unsaved block of a user
function.

**Later.** A dataframe, bag or delayed object is [checked again when it is computed](loaded-dataframe-read-later-change.md).
