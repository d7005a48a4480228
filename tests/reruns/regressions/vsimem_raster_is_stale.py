"""The reader of a raster in GDAL's /vsimem/ is restored after the cell that writes it was edited.

Trigger: rioxarray writes and reads the raster in two cells of over 1 s.
Cause: notebook/replay/lineage.py `classify_usage` chains only the cheap users of a listed library, and /vsimem/
makes no   system call.
Extra packages: rioxarray.
--control uses a file on disk.
"""

# requires: rioxarray

from tests.support.scenarios.reference import SLEEP, Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

PATH = "grid.tif" if IS_CONTROL else "/vsimem/grid.tif"
GRID = "xr.DataArray(np.full((2, 2), {}), dims=('y', 'x'), coords=dict(y=[1.0, 0.0], x=[0.0, 1.0]))"
READER = f"print(float(rioxarray.open_rasterio({PATH!r}).sum()))" + SLEEP
compare_with_reference(
    *(
        Run(
            [
                "import time, numpy as np, rioxarray, xarray as xr",
                f"{GRID.format(value)}.rio.to_raster({PATH!r})" + SLEEP,
                READER,
            ]
        )
        for value in (1.0, 2.0)
    )
)
