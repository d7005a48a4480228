# `load_checkpoint(cell=N)` gave blocks that a later cell computed from other data

**Found by** the independent test of Dask.

**Trigger.** A cell after N updated a Zarr store and computed the same lazy variable again.

**Cause.** The variable used the last summary of the run, and its rows were not compared with any version of a file.

**Fix.** A row counts only if its task saw the versions of cell N.

**Test.** `tests/dask_integration/regressions/checkpoint_cell_gives_later_blocks.py`.

**Cost.** A block whose row saw other versions is computed again, or refused if its file has changed; the comparison was not measured.
