"""Input files and notebook cells for the Dask tests."""

import textwrap
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import dask.array as da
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
XARRAY_ANALYSES = {
    "load": lambda tas: tas,
    "groupby": lambda tas: tas.groupby("time.month") - tas.groupby("time.month").mean(),
    "resample": lambda tas: tas.resample(time="QS").max(),
    "rolling": lambda tas: tas.rolling(time=5, center=True).mean().std("lon"),
    "quantile": lambda tas: tas.chunk(time=-1, lat=8).quantile(0.9, "time"),
    "apply_ufunc": lambda tas: xr.apply_ufunc(np.sort, tas * 2, dask="parallelized"),
    "map_blocks": lambda tas: tas.map_blocks(lambda block: block - block.mean("lon")),
}
ARRAY_STEPS = [
    lambda array, other: array + other,
    lambda array, other: array[::-1].T,
    lambda array, other: array.rechunk((5, 24)),
    lambda array, other: array - other.mean(axis=0),
    lambda array, other: da.where(array > 0.5, other, -0.0),
    lambda array, other: da.roll(array, 7, axis=1),
    lambda array, other: array.map_blocks(lambda block: block / 2).map_blocks(lambda block: block[:]),
    lambda array, other: array.map_overlap(np.flip, depth=1, boundary="reflect"),
    lambda array, other: array[np.arange(24) * 5 % 24],
    lambda array, other: da.sin(array @ other),
    lambda array, other: array.cumsum(axis=0),
]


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
