"""A synthetic ensemble archive, and its expected answers, which are computed without recell or Dask.

An answer is a map of the days above a threshold. While a member is generated, a weighted sum of its map is
recorded for each of `THRESHOLDS`. Any edit of the threshold or of the selected members can then be checked
without reading the archive again.
"""

import contextlib
import functools
import io
import json
import multiprocessing
import os
import random
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np

LAYOUTS = ("netcdf", "zlib", "tree", "zarr")
FIRST_YEAR = 1981
DAYS_PER_YEAR = 360
SEASON_DAYS = 120
WINDOW_DAYS = 9
THRESHOLDS = 285 + np.arange(8192) / 1024  # Exact in float32.


@functools.cache
def _load_checksums(directory: Path, member_count: int) -> np.ndarray:
    paths = [directory / "expected" / f"{member}.npy" for member in range(member_count)]
    with ThreadPoolExecutor(32) as pool:
        return np.stack([np.load(io.BytesIO(data)) for data in pool.map(Path.read_bytes, paths)])


@dataclass(frozen=True)
class Archive:
    directory: Path
    layout: str
    member_count: int
    year_count: int
    grid_shape: tuple[int, int]
    seed: int

    @classmethod
    def load(cls, directory: Path) -> "Archive":
        return cls(**json.loads((directory / "archive.json").read_text()) | {"directory": directory})

    @property
    def path_template(self) -> str:
        """The path of one input, relative to `directory`, with the fields `member` and `year`."""
        if self.layout == "tree":
            return "data/r{member}i1p1f1/day/tasmax/gn/{year}/tasmax.nc"
        return "data/tasmax_{member}.zarr" if self.layout == "zarr" else "data/tasmax_{member}_{year}.nc"

    def generate(self, shard_index: int = 0, shard_count: int = 1) -> None:
        """Write every `shard_count`-th member, so that several machines can share the work."""
        (self.directory / "expected").mkdir(parents=True, exist_ok=True)
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(len(os.sched_getaffinity(0)), context) as pool:
            list(pool.map(self.write_member, range(shard_index, self.member_count, shard_count)))
        if shard_index == 0:
            (self.directory / "archive.json").write_text(json.dumps(asdict(self), default=str))

    def write_member(self, member: int) -> None:
        from scipy.ndimage import median_filter

        histogram = np.zeros(len(THRESHOLDS) + 1)
        for year_index in range(self.year_count):
            generator = np.random.default_rng([self.seed, member, year_index])
            values = 288 + 8 * generator.standard_normal((DAYS_PER_YEAR, *self.grid_shape), np.float32)
            self._write_year(member, year_index, values)
            season = median_filter(values[:SEASON_DAYS], size=(WINDOW_DAYS, 1, 1))
            weights = np.broadcast_to(self._make_weights(), season.shape)
            exceeded_counts = np.searchsorted(THRESHOLDS, season.ravel())
            histogram += np.bincount(exceeded_counts, weights.ravel(), len(histogram))
        checksums = histogram[::-1].cumsum()[::-1][1:].astype(np.int64)
        np.save(self.directory / "expected" / f"{member}.npy", checksums)

    def reserve_threshold(self) -> float:
        """Return a threshold that no run on any machine has used with this archive."""
        for index in random.Random().sample(range(len(THRESHOLDS)), len(THRESHOLDS)):
            with contextlib.suppress(FileExistsError):
                (self.directory / "thresholds" / str(index)).mkdir(parents=True)
                return float(THRESHOLDS[index])
        raise RuntimeError(f"All {len(THRESHOLDS)} thresholds of {self.directory} have been used")

    def is_expected_answer(self, hot_days: np.ndarray, threshold: float, members: range) -> bool:
        index = np.searchsorted(THRESHOLDS, threshold)
        return int((hot_days * self._make_weights()).sum()) == self.load_checksums()[members, index].sum()

    def load_checksums(self) -> np.ndarray:
        return _load_checksums(self.directory, self.member_count)

    def _make_weights(self) -> np.ndarray:
        return np.random.default_rng(0).integers(1, 2**20, self.grid_shape)

    def _write_year(self, member: int, year_index: int, values: np.ndarray) -> None:
        import xarray as xr

        time_attributes = {"units": f"days since {FIRST_YEAR}-01-01", "calendar": "360_day"}
        coordinates = {
            "time": ("time", year_index * DAYS_PER_YEAR + np.arange(DAYS_PER_YEAR), time_attributes),
            "lat": np.linspace(-88, 88, self.grid_shape[0]),
            "lon": np.linspace(0, 360, self.grid_shape[1], endpoint=False),
        }
        dataset = xr.Dataset({"tasmax": (("time", "lat", "lon"), values, {"units": "K"})}, coordinates)
        path = self.directory / self.path_template.format(member=member, year=FIRST_YEAR + year_index)
        path.parent.mkdir(parents=True, exist_ok=True)
        if self.layout != "zarr":
            compression = {"zlib": True, "complevel": 1} if self.layout == "zlib" else {}
            dataset.to_netcdf(path, engine="netcdf4", encoding={"tasmax": compression})
        elif year_index == 0:
            dataset.to_zarr(path, mode="w", consolidated=False, encoding={"tasmax": {"chunks": values.shape}})
        else:
            xr.decode_cf(dataset).to_zarr(path, append_dim="time", consolidated=False)
