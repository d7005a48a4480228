"""Run All fails with a ReplayError in a kernel that restored the notebook before an input file changed.

Promise: docs/jupyter.md: the kernel behaves as ipykernel does for the same sequence of cells.
Trigger: a new kernel restores all cells, a file that cell 2 read changes, and the user selects Run All.
Cause: `plan_replay` wants the restored execution of cell 2, which is in the lineage of a library outside the
core, before any use of that library. So the import cell fails, and Run All stops above the cell that the
error names. The next Run All succeeds. seaborn in a cheap cell does the same.

`--excel`: cell 2 has executed again, but the replay of cell 3 still needs cell 2's replaced execution.
Running cell 2 again, as the error advises, does not help.

`--unchanged`: no file changes. The second Run All executes the `Client()` cell. With kerchunk installed, which
Zarr loads for its codecs, the last cell then needs a replay of its own restored execution, which is refused.

Control: the file does not change, and `--unchanged` has no Client.
"""

# cases: --unchanged
# requires: kerchunk openpyxl rasterio seaborn

import sys

import numpy as np
import pandas as pd
import xarray as xr

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

READ = "threshold = float(open('threshold.txt').read())\n"
SOURCES = [
    "import rasterio",
    READ + "height = rasterio.open('data/height.asc').read(1) - threshold",
    "print(height.sum())",
]
if "--excel" in sys.argv:
    SOURCES = [
        "import pandas as pd",
        READ + "stations = pd.ExcelFile('data/stations.xlsx')",
        "sensors = pd.ExcelFile('data/sensors.xlsx')",
        "print(stations.sheet_names, sensors.sheet_names, threshold)",
    ]
if "--unchanged" in sys.argv:
    SOURCES = [
        "import xarray as xr"
        + ("" if IS_CONTROL else "\nfrom dask.distributed import Client\nclient = Client()"),
        "observed = xr.load_dataset('data/observed.nc')",
        "model = xr.open_zarr('data/model.zarr')\nlimit = model.tas.chunk(time=-1).quantile(0.9, 'time').persist()",
        "(model.tas - limit).rename('excess').to_netcdf('excess.nc')",
    ]


def write_inputs(site):
    site.write_file("threshold.txt", "1")
    site.write_file("data/height.asc", "ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\n5 7\n")
    if "--excel" in sys.argv:
        for name in ("stations", "sensors"):
            pd.DataFrame({"id": [1]}).to_excel(site.directory / f"data/{name}.xlsx")
    if "--unchanged" in sys.argv:
        dataset = xr.Dataset({"tas": (("time", "x"), np.arange(8.0).reshape(4, 2))})
        dataset.to_netcdf(site.directory / "data/observed.nc")
        dataset.chunk(time=2).to_zarr(site.directory / "data/model.zarr")


def run_all_cells(kernel):
    """Return the first error, at which JupyterLab stops, or an empty string."""
    for index, source in enumerate(SOURCES, 1):
        if error := kernel.execute_cell(source, f"cell-{index}").error:
            return error
    return ""


def get_results(site):
    write_inputs(site)
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES)
    kernel.stop_kernel()
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES)
    if not IS_CONTROL:
        site.write_file("threshold.txt", "2")
    return [""] * 3, [run_all_cells(kernel) for _ in range(3)]


run_in(JupyterSite, get_results)
