"""Generate synthetic daily maximum temperatures: one netCDF file per tile and year.

Usage: python generate_data.py DIRECTORY [--files N] [--seed N]
"""

import argparse
import math
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import netCDF4
import numpy as np

FIRST_YEAR = 1981
YEAR_COUNT = 40
DAY_COUNT = 365
TILE_SIZE = 4
DEFAULT_FILE_COUNT = 240
LATITUDE_RANGE = (36.0, 56.0)
LONGITUDE_RANGE = (-10.0, 30.0)
WARMING_PER_YEAR = 0.045


def compute_coordinates(tile: int, tile_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the latitudes and longitudes of `tile` in the most nearly square grid of `tile_count` tiles."""
    row_count = max(rows for rows in range(1, math.isqrt(tile_count) + 1) if tile_count % rows == 0)
    column_count = tile_count // row_count
    row, column = divmod(tile, column_count)
    latitudes = np.linspace(*LATITUDE_RANGE, row_count * TILE_SIZE).reshape(row_count, TILE_SIZE)
    longitudes = np.linspace(*LONGITUDE_RANGE, column_count * TILE_SIZE).reshape(column_count, TILE_SIZE)
    return latitudes[row], longitudes[column]


def simulate_temperature(latitudes: np.ndarray, year: int, generator: np.random.Generator) -> np.ndarray:
    """Return (day, lat, lon) temperatures in kelvin: seasons, a trend and autocorrelated weather."""
    seasonal_cycle = -10.0 * np.cos(2 * np.pi * (np.arange(DAY_COUNT) - 20) / DAY_COUNT)
    kernel = 0.8 ** np.arange(20)
    weather = np.convolve(generator.normal(0, 2.0, DAY_COUNT + len(kernel) - 1), kernel, mode="valid")
    annual_mean = 293.0 - 0.4 * (latitudes - LATITUDE_RANGE[0]) + WARMING_PER_YEAR * (year - FIRST_YEAR)
    noise = generator.normal(0, 0.6, (DAY_COUNT, TILE_SIZE, TILE_SIZE))
    return (seasonal_cycle + weather)[:, None, None] + annual_mean[None, :, None] + noise


def write_file(data_directory: Path, file_index: int, *, file_count: int, seed: int) -> Path:
    """Write file `file_index` of a data set of `file_count` files, and return its path."""
    tile, year_index = divmod(file_index, YEAR_COUNT)
    year = FIRST_YEAR + year_index
    latitudes, longitudes = compute_coordinates(tile, file_count // YEAR_COUNT)
    path = data_directory / f"tasmax_{tile:04d}_{year}.nc"
    with netCDF4.Dataset(path, "w") as dataset:
        dataset.title = "Synthetic daily maximum near-surface air temperature"
        for name, values, units in (
            ("time", np.arange(DAY_COUNT), f"days since {year}-01-01"),
            ("lat", latitudes, "degrees_north"),
            ("lon", longitudes, "degrees_east"),
        ):
            dataset.createDimension(name, len(values))
            coordinate = dataset.createVariable(name, values.dtype, (name,))
            coordinate.units = units
            coordinate[:] = values
        dataset["time"].calendar = "noleap"
        temperature = dataset.createVariable("tasmax", "f4", ("time", "lat", "lon"))
        temperature.units = "K"
        temperature[:] = simulate_temperature(latitudes, year, np.random.default_rng([seed, file_index]))
    return path


def generate_data(data_directory: Path, file_count: int = DEFAULT_FILE_COUNT, seed: int = 0) -> list[Path]:
    """Write `file_count` files, a multiple of YEAR_COUNT, and return their paths."""
    data_directory.mkdir(parents=True, exist_ok=True)
    write = partial(write_file, data_directory, file_count=file_count, seed=seed)
    with ProcessPoolExecutor(min(8, os.cpu_count() or 1)) as pool:
        return list(pool.map(write, range(file_count), chunksize=YEAR_COUNT))


def parse_file_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0 or int(text) % YEAR_COUNT:
        raise argparse.ArgumentTypeError(f"expected a positive multiple of {YEAR_COUNT}, got {text!r}")
    return int(text)


def add_data_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--files",
        type=parse_file_count,
        default=DEFAULT_FILE_COUNT,
        help="number of 36 kB files, and of tasks in each large cell (default: %(default)s; try 40000)",
    )
    parser.add_argument("--seed", type=int, default=0, help="random seed (default: %(default)s)")


if __name__ == "__main__":
    argument_parser = argparse.ArgumentParser(description="Generate the input files of heatwaves.ipynb.")
    argument_parser.add_argument("directory", type=Path)
    add_data_arguments(argument_parser)
    arguments = argument_parser.parse_args()
    generate_data(arguments.directory, arguments.files, arguments.seed)
