# A computed array needed the file of its scalar coordinate

**Found by** the independent test of a scientist's workflow.

**Trigger.** `ds.tas.mean('time').load()` of a file with a `height` coordinate. A partner without the file could not
edit a threshold, and `load_checkpoint` refused the array once the file was replaced.

**Cause.** The array shares the coordinate with `ds`, so both are in one group. Loading the group filled the read cache
of `ds.tas` from the file, and compared the file's digest.

**Fix.** A cache that cannot be filled fails when it is used. `load_checkpoint` decodes a refused group without the
comparison, and returns the members whose digests are still the recorded ones.

**Test.** `tests/dask_integration/test_bound_inputs.py`.

**Left.** A coordinate that was never loaded is still read from its file when code asks for its value.

**Cost.** A refused group is decoded a second time, and a missing file is reported at its use instead of at the load; not measured.
