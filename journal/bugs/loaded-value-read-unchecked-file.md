# More reads of a loaded value went unchecked

**Found by** the independent test of [the new checks](../observed-lazy-reads.md). Each gave 8 for 4, except the last. The first two were regressions.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A function that names only `numpy.memmap` | Every class of numpy counted as a scalar type | Only subclasses of `numpy.generic` do |
| A step opens a file with `r+` | Such a file is no observation | The step is refused |
| A link is switched to a file that the run also read | The version of the present real path was used | Only if the links are older than the commit |
| A collection in a class attribute | The search skipped classes | It enters the notebook's classes |
| HDF5 virtual datasets and external links | Only the opened file was checked | h5py lists the linked files, once for each version of a file |
| A pyarrow dataset | It was saved as paths, and never bound | Its files are checked when it loads |
| A result of `xarray.map_blocks` raised KeyError | A DataArray's name equals that of its layer, and was renamed as a key | A bare name is a key only if its layer defines it |

**Tests.** `checkpoint_step_reads_file_unchecked.py`, `checkpoint_value_reads_changed_file_unchecked.py` and `checkpoint_map_blocks_result_raises_key_error.py`
in `tests/dask_integration/regressions/`.
