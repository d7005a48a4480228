# Open: `verify` rejects a lazy Zarr dataset that 0.2.0 saved

**Found by** the review of the known limits.

**Symptom.** It reports that the variable differs, although the notebook and the data are unchanged.

**Cause.** The saved and the fresh dataset have different digests. Presumably that is because this release serializes a Zarr store differently; the
digests' inputs were not compared.

**Why it is open.** No fix was attempted. Run the notebook with this release first.

**Test.** `test_verify_accepts_a_lazy_dataset_of_an_earlier_release`, expected to fail.

**Cost.** There is no fix.

The test's control commits the same notebook with this release. A first version of the test had none, and showed [another
bug](verify-rejects-fsspec-store-elsewhere.md).
