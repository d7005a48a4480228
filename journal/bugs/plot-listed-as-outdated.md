# Open, not reproduced: a kernel listed a plot as outdated

**Found by** a use of the kernel whose notebook was not kept.

**Symptom.** `%recell outdated` listed a plot after a rerun of the cell that opened its dataset.

**Cause.** Unknown.

**Why it is open.** It did not reproduce in 26 trials with `open_dataset`, `open_mfdataset` and `open_zarr`, in which the opening cell was restored,
forced or edited. Only a cell with `ds.load()` was listed, which is right: the rerun undoes its change. No fix was attempted.

**Test.** None.

**Cost.** There is no fix.
