# Open: in another directory, `verify` rejects a Zarr dataset that was opened through fsspec

**Found by** the control of a test for checkpoints of 0.2.0.

**Symptom.** A notebook writes a store and opens `fsspec.get_mapper('data.zarr')`. In another directory, `verify` reports that the dataset
differs. With a plain path it does not.

**Cause.** Not examined. The mapper holds an absolute path.

**Why it is open.** No fix was attempted, for lack of time.

**Test.** `test_verify_accepts_an_fsspec_store_in_another_directory`, expected to fail.

**Cost.** There is no fix.
