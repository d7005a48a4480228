"""An edit of the last cell gives another answer than a fresh run, because a restored value lacks some state.

Promise: restored variables equal the saved ones, with their attributes and sharing.
Trigger and cause (read), by case:
- `--crs`: a GeoSeries that was taken from a GeoDataFrame no longer follows its `set_crs(inplace=True)`.
  fingerprint/adapters/geopandas.py appears to save their common GeometryArray as two copies.
- `--srid`: a geometry with a precision grid loses its SRID. fingerprint/adapters/shapely.py saves it as WKB
  without the SRID, and sets only the grid again.
- `--closer`: the callback of `Dataset.set_close` is never called. `_replace_closer` in
  fingerprint/adapters/xarray.py drops every closer of a dataset that is in memory.
Control: the edit is in the first cell, so nothing is restored.
"""

# cases: --crs --srid --closer
# requires: geopandas shapely

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

CASES = {
    "--crs": (
        "import geopandas, shapely\n"
        "stations = geopandas.GeoDataFrame(geometry=[shapely.Point(1, 2)])\npoints = stations.geometry",
        "stations.set_crs(4326, inplace=True)\nprint(points.crs)",
    ),
    "--srid": (
        "import shapely\narea = shapely.set_srid(shapely.set_precision(shapely.box(0, 0, 1, 1), 0.1), 4326)",
        "print(shapely.get_srid(area))",
    ),
    "--closer": (
        "import xarray as xr\ndataset = xr.Dataset()\ndataset.set_close(lambda: print('closed'))",
        "dataset.close()\nprint('done')",
    ),
}

if __name__ == "__main__":
    first_cell, last_cell = select_case(CASES)
    edited_first_cell = "threshold = 1\n" * IS_CONTROL + first_cell
    compare_with_reference(Run([first_cell, last_cell]), Run([edited_first_cell, last_cell + "\nlimit = 2"]))
