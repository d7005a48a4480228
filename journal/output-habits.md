# Ways of writing files that cost a rerun

Each of these made a cell run every time, or in every colleague's copy.

| Habit | Rejected | Chosen |
| --- | --- | --- |
| Logging to a file | Ignoring files by name loses lines. Saving whatever a cell appended to any open handle is unsound: half a buffer is flushed by a later cell. | A `FileHandler` flushes each record, so its text is saved and logged again. A replay is muted. |
| `to_netcdf(mode="a")` | Treating every update as a read and a write would hash each database that a cell opens, and restore over other programs' changes. | Only if the old content is exactly an earlier cell's output. |
| `to_zarr(mode="w", compute=False)`: an unchanged run deleted every chunk and downloaded it again | Moving files aside and back changes their signatures, so each run would hash them. A virtual file state would reach into every validator. | Deletions wait until something could see them. |
| Overwriting a GeoTIFF | Dropping any read of a file that is later replaced is unsound for `data = read(p); write(p, data + 1)`. | Reads of that one path are dropped during `rasterio.open(path, "w")`. Files with its stem stay an input, since GDAL deletes sidecar files. |
| Dask's `to_parquet` with a relative path | | The path that Dask made absolute is serialized relative to its root. |

## Declined: an unrelated file beside a raster

GDAL lists the directory of each raster that it opens, so `notes.txt` reruns the readers. Both remedies that I found give wrong answers with
GDAL 3.10.3.

- Count only names with the raster's stem: adding `METADATA.DIM` beside `scene.tif` changes its tags.
- Set `GDAL_DISABLE_READDIR_ON_OPEN=TRUE`: a world file named `Scene.Tfw` is then no longer found, and the pixel size becomes 1 instead of 5.

A user who sets that variable gets no rerun, and the manual says so.
