# Open: a new file beside a raster reruns its readers

**Found by** the review of the known limits.

**Symptom.** Cells that read the raster through GDAL execute again.

**Cause.** GDAL lists the directory to find sidecar files, so the listing is an input.

**Why it is open.** No attempt is recorded. System calls do not show which names native code selects from a listing.
`GDAL_DISABLE_READDIR_ON_OPEN=TRUE` avoids it.

**Test.** `test_unrelated_file_beside_a_raster_executes_no_cell`, expected to fail.

**Cost.** There is no fix.
