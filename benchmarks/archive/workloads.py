"""One analysis of the archive, written three ways: in xarray, with recell's tasks, and for the Dask peer.

The analysis filters a season of every file, counts the days above a threshold, and plots the map. The peer
is a script on dask.distributed that saves the filtered seasons to Zarr by hand and checks no input.
"""

import shutil
import sys
import tempfile
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from benchmarks.archive.data import FIRST_YEAR, SEASON_DAYS, WINDOW_DAYS, Archive
from benchmarks.harness import check_equal, run_timed, run_with_empty_cache, write_notebook
from tests.support.kernels import start_kernel

EDITED_CELL = 4

_IMPORTS = """\
import os
import matplotlib.pyplot as plt
import numpy as np
import xarray as xr
"""
_FILTER = """\
from scipy.ndimage import median_filter

def filter_season(days):
    assert not os.path.exists({marker_path!r}), "an edit executed the filter again"
    return median_filter(days[..., :{season_days}, :, :], size={window_days}, axes=[-3])

"""
_OPEN_NETCDF = """\
paths = [[f{template!r} for year in {years}] for member in {members}]
dataset = xr.open_mfdataset(
    paths, combine="nested", concat_dim=["member", "time"], data_vars="all", parallel=True
)
"""
_OPEN_ZARR = """\
paths = [f{template!r} for member in {members}]
dataset = xr.open_mfdataset(
    paths, engine="zarr", consolidated=False, combine="nested", concat_dim="member", data_vars="all",
    parallel=True,
)
"""
_MAP_BLOCKS = """\
blocks = dataset.tasmax.data
chunks = (1, {season_days}, *blocks.shape[2:])
seasons = xr.DataArray(
    blocks.map_blocks(filter_season, chunks=chunks, meta=np.empty((0, 0, 0, 0), "f4")),
    dims=dataset.tasmax.dims,
    coords=dict(lat=dataset.lat, lon=dataset.lon),
    name="seasons",
)
"""
_COUNT_BLOCKS = """\
hot_days = (seasons[first_member:end_member] > threshold).sum(["member", "time"]).compute()
"""
_LIST_FILES = """\
paths = [f{template!r} for member in {members} for year in {years}]
with xr.open_dataset(paths[0]) as first_file:
    coordinates = dict(lat=first_file.lat.values.copy(), lon=first_file.lon.values.copy())
del first_file
"""
_MAP_TASKS = """\
@recell.task
def read_season(path):
    with netCDF4.Dataset(path) as dataset:
        return filter_season(dataset["tasmax"][:{season_days}].filled())

seasons = read_season.map(paths)
"""
_COUNT_TASKS = """\
@recell.task
def count_hot_days(season, threshold):
    return (season > threshold).sum(axis=0, dtype=np.uint8)

@recell.task
def sum_counts(counts):
    return np.sum(counts, axis=0, dtype=np.int32)

selected = seasons[first_member * {year_count} : end_member * {year_count}]
counts = count_hot_days.map(selected, threshold=threshold)
totals = sum_counts.map([counts[i : i + {year_count}] for i in range(0, len(counts), {year_count})])
hot_days = xr.DataArray(np.sum(totals.result(), axis=0), coordinates, ("lat", "lon"))
"""
_PLOT = """\
np.save("hot_days.npy", hot_days.values)
hot_days.plot()
"""


@dataclass
class Run:
    seconds: float
    report: dict = field(default_factory=dict)


@dataclass
class Workload:
    """`cluster` is a cluster file, or a Dask scheduler's URL.

    `interface` is "xarray" or "tasks" for `recell run`, "kernel" for xarray in a Jupyter kernel, or "dask".
    """

    archive: Archive
    name: str
    interface: str
    cluster: str
    python: str = sys.executable

    def run_first(self) -> Run:
        """Run the whole analysis, after which the filter must not execute again."""
        self._state_directory.mkdir(parents=True, exist_ok=True)
        (self._state_directory / "run-id").write_text(uuid.uuid4().hex)
        shutil.rmtree(self._state_directory / "seasons.zarr", ignore_errors=True)
        run = self._run("author", range(self.archive.member_count), is_edit=False)
        self._marker_path.touch()
        return run

    def run_edit(self, user: str = "colleague", members: range | None = None) -> Run:
        """Run `user`'s copy of the notebook with a new threshold and an empty client cache."""
        run = self._run(user, members or range(self.archive.member_count), is_edit=True)
        if run.report:
            statuses = {cell["status"] for cell in run.report["cells"][: EDITED_CELL - 1]}
            check_equal(f"statuses above the edit in {run.report}", statuses, {"restored"})
        return run

    @property
    def _state_directory(self) -> Path:
        return self.archive.directory / "state" / self.name

    @property
    def _environment(self) -> dict[str, str]:
        return {"RECELL_CLUSTER": self.cluster, "RECELL_IGNORE_PATHS": str(self._state_directory)}

    @property
    def _marker_path(self) -> Path:
        """An untracked file whose existence makes the filter fail."""
        return self._state_directory / (self._state_directory / "run-id").read_text()

    def _run(self, user: str, members: range, is_edit: bool) -> Run:
        directory = self.archive.directory / "users" / f"{self.name}-{user}"
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "hot_days.npy").unlink(missing_ok=True)
        threshold = self.archive.reserve_threshold()
        parameters = f"threshold = {threshold}\nfirst_member, end_member = {members.start}, {members.stop}\n"
        sources = self._format_cells(self._list_cells(parameters, is_edit))
        runners = {"dask": self._run_script, "kernel": self._run_kernel}
        run = runners.get(self.interface, self._run_notebook)(directory, sources)
        is_right = self.archive.is_expected_answer(np.load(directory / "hot_days.npy"), threshold, members)
        check_equal(f"{self.name} is right for threshold={threshold}, members={members}", is_right, True)
        return run

    def _list_cells(self, parameters: str, is_edit: bool) -> list[str]:
        plot = _PLOT + ("plt.savefig(os.devnull, format='png')" if self.interface == "dask" else "plt.show()")
        if self.interface == "tasks":
            imports = _IMPORTS + "import netCDF4\nimport recell"
            return [imports, _LIST_FILES, _FILTER + _MAP_TASKS, parameters, _COUNT_TASKS, plot]
        imports = _IMPORTS + "from dask.distributed import Client\n"
        preparation = [_OPEN_ZARR if self.archive.layout == "zarr" else _OPEN_NETCDF, _FILTER + _MAP_BLOCKS]
        if self.interface != "dask":
            return [imports + "client = Client()", *preparation, parameters, _COUNT_BLOCKS, plot]
        saving = "client.compute(seasons.to_zarr({zarr_path!r}, compute=False), retries=3).result()"
        loading = "seasons = xr.open_zarr({zarr_path!r}).seasons"
        steps = [loading] if is_edit else [*preparation, saving, loading]
        return [imports + f"client = Client({self.cluster!r})", *steps, parameters, _COUNT_BLOCKS, plot]

    def _format_cells(self, templates: list[str]) -> list[str]:
        fields = {
            "template": str(self.archive.directory / self.archive.path_template),
            "members": range(self.archive.member_count),
            "years": range(FIRST_YEAR, FIRST_YEAR + self.archive.year_count),
            "year_count": self.archive.year_count,
            "season_days": SEASON_DAYS,
            "window_days": WINDOW_DAYS,
            "marker_path": str(self._marker_path),
            "zarr_path": str(self._state_directory / "seasons.zarr"),
        }
        return [template.format(**fields) for template in templates]

    def _run_script(self, directory: Path, sources: list[str]) -> Run:
        (directory / "analysis.py").write_text("\n".join(sources))
        return Run(run_timed([self.python, "analysis.py"], {"MPLBACKEND": "agg"}, directory)[0])

    def _run_notebook(self, directory: Path, sources: list[str]) -> Run:
        notebook_path = directory / f"{directory.name}.ipynb"
        write_notebook(notebook_path, sources)
        return Run(*run_with_empty_cache(notebook_path, self.python, self._environment))

    def _run_kernel(self, directory: Path, sources: list[str]) -> Run:
        """Time Run All in a kernel that has just started."""
        with (
            tempfile.TemporaryDirectory() as home,
            start_kernel(directory, self._environment | {"RECELL_HOME": home}) as kernel,
        ):
            start_time = time.perf_counter()
            for source in sources:
                kernel.execute_cell(source)
            return Run(time.perf_counter() - start_time)
