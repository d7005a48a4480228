"""Synthetic netCDF and Zarr inputs of the geoscience benchmark."""

import argparse
import concurrent.futures
import os
import shutil
import warnings
from pathlib import Path

import dask.array
import numpy as np
import pandas as pd
import xarray as xr

LATITUDE_COUNT, LONGITUDE_COUNT = 200, 360


def generate_noise(shape: tuple[int, ...], seed: list[int]) -> np.ndarray:
    """Return AR(1) noise along axis 0, with a standard deviation of 3."""
    values = np.random.default_rng(seed).standard_normal(shape, dtype="f4")
    for index in range(1, shape[0]):
        values[index] = 0.8 * values[index - 1] + 0.6 * values[index]
    return 3 * values


def generate_temperature(days: np.ndarray) -> np.ndarray:
    """Return one field in kelvin for each day index in `days`."""
    latitudes = np.deg2rad(create_grid()["lat"])[:, None]
    seasons = np.cos(2 * np.pi * days / 365.25)[:, None, None]
    mean = (275 + 25 * np.cos(latitudes) - 10 * seasons * np.sin(latitudes)).astype("f4")
    return mean + generate_noise((len(days), LATITUDE_COUNT, LONGITUDE_COUNT), [int(days[0])])


def create_grid() -> dict[str, np.ndarray]:
    return {"lat": np.linspace(-89, 89, LATITUDE_COUNT), "lon": np.arange(float(LONGITUDE_COUNT))}


def create_lazy_array(generate_block, step_count: int, chunk_length: int, shape: tuple[int, ...], dtype: str):
    """Return an array whose blocks are `generate_block(time_indices)`."""
    steps = dask.array.arange(step_count, chunks=max(1, chunk_length))
    return steps.map_blocks(
        generate_block,
        new_axis=list(range(1, len(shape) + 1)),
        chunks=(steps.chunks[0], *shape),
        meta=np.empty((0,) * (len(shape) + 1), dtype),
    )


def create_dataset(name: str, scale: float, chunk_divisor: int) -> xr.Dataset:
    """Return a lazy dataset of about 2.1 GB times `scale`, which multiplies its time axis."""
    if name.startswith("daily"):
        times = pd.date_range("1991-01-01", f"{1990 + max(2, round(20 * scale))}-12-31")
        shape = (LATITUDE_COUNT, LONGITUDE_COUNT)
        values = create_lazy_array(generate_temperature, len(times), 73 // chunk_divisor, shape, "f4")
        attributes = {"units": "K", "standard_name": "air_temperature", "cell_methods": "time: maximum"}
        return xr.Dataset(
            {"tasmax": (("time", "lat", "lon"), values, attributes)}, {"time": times, **create_grid()}
        )
    variables = {}
    if name == "winds_zarr":
        times = pd.date_range("2020-01-01", periods=12 * max(2, round(26 * scale)), freq="6h")
        shape = (8, LATITUDE_COUNT, LONGITUDE_COUNT)
        for seed, variable in enumerate("uvt"):

            def generate_wind(steps, seed=seed):
                return generate_noise((len(steps), *shape), [seed, int(steps[0])])

            values = create_lazy_array(generate_wind, len(times), 12 // chunk_divisor, shape, "f4")
            variables[variable] = (("time", "level", "lat", "lon"), values)
        return xr.Dataset(variables, {"time": times, **create_grid()})
    times = pd.date_range("2023-01-01", periods=max(4, round(40 * scale)), freq="9D")
    shape = (3240, 3240)
    bands = {"nir": (2000, 4000, "u2"), "swir": (1000, 3000, "u2"), "cloud": (0, 100, "u1")}
    for variable, (low, high, dtype) in bands.items():

        def generate_band(steps, low=low, high=high, dtype=dtype):
            return np.random.default_rng([low, int(steps[0])]).integers(low, high, (1, *shape), dtype=dtype)

        values = create_lazy_array(generate_band, len(times), 1, shape, dtype)
        variables[variable] = (("time", "y", "x"), values.rechunk({1: shape[0] // chunk_divisor}))
    return xr.Dataset(variables, {"time": times})


def write_dataset(name: str, directory: Path, scale: float, chunk_divisor: int) -> int:
    """Write dataset `name` to `directory`, and return its uncompressed size in bytes."""
    warnings.filterwarnings("ignore", message="Consolidated metadata")
    dataset = create_dataset(name, scale, chunk_divisor)
    if name == "daily_netcdf":
        directory.mkdir()
        years = np.unique(dataset.time.dt.year)
        xr.save_mfdataset(
            [dataset.sel(time=str(year)) for year in years], [directory / f"{year}.nc" for year in years]
        )
    else:
        dataset.to_zarr(directory)
    for path in list_data_files(directory):
        with open(path, "rb") as file:
            os.fsync(file.fileno())
    return dataset.nbytes


def replace_input(name: str, directory: Path, options: argparse.Namespace) -> int:
    """Call `write_dataset` in a child process, so that its memory is released."""
    shutil.rmtree(directory, ignore_errors=True)
    with concurrent.futures.ProcessPoolExecutor(1) as executor:
        return executor.submit(write_dataset, name, directory, options.scale, options.chunk_divisor).result()


def list_data_files(directory: Path) -> list[Path]:
    """Return the netCDF files, or the chunk files of the Zarr arrays that have several dimensions."""
    return [
        path
        for path in directory.rglob("*")
        if path.is_file() and (path.suffix == ".nc" or len(path.relative_to(directory).parts) > 3)
    ]
