"""Input files and notebook cells for the Dask tests."""

import textwrap
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import xarray as xr

from tests.support.notebooks import Project, RunResult

YEARS = range(2001, 2005)
# One block per year, large enough to be identified by digest instead of being stored.
BLOCK_SHAPE = (12, 64, 96)

IMPORTS = "import dask, dask.array as da, numpy as np, xarray as xr"
SMOOTH = """
def smooth(block):
    if block.size > 1:
        COUNT("smooth")
    return (block + np.roll(block, 1, axis=-1)) / 2

smoothed = xr.apply_ufunc(smooth, dataset.tas, dask="parallelized", output_dtypes=["f4"])
"""
OPEN_NETCDF = 'dataset = xr.open_mfdataset("data/*.nc")'
OPEN_ZARR = 'dataset = xr.open_zarr("data.zarr", consolidated=False)'


def build_analysis(open_cell: str, threshold: float = 0.5) -> list[str]:
    """Return a notebook with no recell code in it. The label `smooth` counts its costly blocks."""
    return [
        IMPORTS,
        open_cell,
        SMOOTH,
        f"threshold = {threshold}",
        'print((smoothed > threshold).resample(time="YS").sum().sum(["lat", "lon"]).values)',
    ]


def create_year(year: int, seed: int = 0) -> xr.Dataset:
    values = np.random.default_rng([year, seed]).random(BLOCK_SHAPE, dtype="f4")
    times = np.arange(str(year), str(year + 1), dtype="datetime64[M]").astype("datetime64[ns]")
    return xr.Dataset({"tas": (("time", "lat", "lon"), values)}, {"time": times})


def write_netcdf_files(directory: Path, years: Iterable[int] = YEARS, seed: int = 0) -> None:
    (directory / "data").mkdir(exist_ok=True)
    for year in years:
        create_year(year, seed).to_netcdf(directory / "data" / f"{year}.nc")


def write_zarr_store(directory: Path) -> Path:
    path = directory / "data.zarr"
    dataset = xr.concat(map(create_year, YEARS), "time")
    dataset.to_zarr(path, consolidated=False, encoding={"tas": {"chunks": BLOCK_SHAPE}})
    return path


def count_executed_tasks(result: RunResult) -> int:
    return sum(cell["tasks"]["executed"] for cell in result.report["cells"])


def run_script(project: Project, source: str) -> tuple[str, Counter]:
    """Run `source` with recell as Dask's scheduler. Return its output streams and its COUNT labels."""
    header = f"{IMPORTS}\nimport pytest, recell\ndask.config.set(scheduler=recell.dask_get)\n"
    process = project.run_python(project.write_file("script.py", header + textwrap.dedent(source)))
    return (process.stdout + process.stderr).strip(), project.take_counts()[1]
