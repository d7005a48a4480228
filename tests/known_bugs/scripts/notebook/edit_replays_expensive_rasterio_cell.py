"""An edit below an expensive cell runs that cell again, because both read a raster with rasterio.

Trigger: cell 2 takes 5 s, only reads a GeoTIFF and leaves a float. The threshold in cell 3 is edited.
Cause: rasterio is unlisted and native, so notebook/replay/lineage.py `classify_usage` puts every user into its lineage.
--control reads the pixels with numpy.
"""

# requires: rasterio

from tests.support.scenarios.reference import check_cell_is_restored
from tests.support.scenarios.script import IS_CONTROL

READ = "np.fromfile('grid.tif', 'uint8')[-16:]" if IS_CONTROL else "rasterio.open('grid.tif').read(1)"
READER = f"print(({READ} > mean + {{}}).sum())"
CELLS = [
    "import time, numpy as np, rasterio",
    f"mean = float({READ}.mean())\ntime.sleep(5)",
    READER.format(1),
]
WRITE = (
    """python -c "import PIL.Image; PIL.Image.frombytes('L', (4, 4), bytes(range(16))).save('grid.tif')" """
)
check_cell_is_restored(CELLS, READER.format(3), 2, WRITE)
