# Open: a new file beside a raster reruns its readers

**Found by** the review of the known limits.

**Symptom.** Cells that read the raster through GDAL execute again.

**Cause.** GDAL lists the directory to find sidecar files, so the listing is an input.

**Why it is open.** System calls do not show which names native code selects from a listing. Three rules were considered, and none was built.

| Rule | Why not |
| --- | --- |
| Count only names with the raster's stem | It is a guess from names. Readers of satellite metadata also take files with other stems. |
| Set `GDAL_DISABLE_READDIR_ON_OPEN=TRUE` by default, so that GDAL probes each name | A listing matches sidecars in any letter case and probes do not, so a result could differ from plain Python's. |
| Announce the listing, as [a pool's process](new-file-reran-joblib-cell.md) does | That says who lists, but not which names it uses. |

**Test.** `test_unrelated_file_beside_a_raster_executes_no_cell`, expected to fail.

**Cost.** Every reader of a raster in that directory executes, once for each change of its names. Not timed.
