"""Common xarray, array, dataframe, bag and delayed computations, cold, on recell and on dask.distributed.

Each tool runs all workloads in one new process, and each repeat has new data. Times cover building and
computing a graph. They exclude the start of either cluster and imports. Every answer is compared with Dask's.
"""

import argparse
import pickle
import shutil
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
import pandas as pd

from benchmarks.harness import print_record, run_timed, start_cluster, summarize_samples
from benchmarks.xarray_anomaly import create_environment, format_scheduler_setup, generate_files

WORKLOADS = {
    "mean": 'tas.mean("time").values',
    "weighted_mean": 'tas.weighted(np.cos(tas.lat / tas.lat.size)).mean(["lat", "lon"]).values',
    "day_of_year": """(
        tas.groupby("time.dayofyear") - tas.groupby("time.dayofyear").mean()
    ).std("time").values""",
    "season": 'tas.groupby("time.season").std().values',
    "resample": 'tas.resample(time="W").max().mean("time").values',
    "rolling": 'tas.rolling(time=5).mean().max("time").values',
    "rechunk": 'tas.chunk(time=-1, lat=5).quantile(0.9, "time", skipna=False).values',
    "load": "(tas - 273.15).values[::50, ::9]",
    "function_chain": """tas.data.map_blocks(lambda block: block - block.mean())
        .map_blocks(lambda block: np.tanh(block)).map_blocks(lambda block: np.sort(block))
        .max(0).compute()""",
    # A subscript keeps a function from being a formula, so each of these results is saved.
    "saved_chain": """tas.data.map_blocks(lambda block: block[:] - block.mean())
        .map_blocks(lambda block: np.tanh(block[:])).map_blocks(lambda block: np.sort(block[:]))
        .max(0).compute()""",
    "to_zarr": """(tas.chunk(time=30) - 273).to_zarr("out.zarr", mode="w", consolidated=False)
        and xr.open_zarr("out.zarr", chunks=None, consolidated=False).tas[::900].values""",
    "to_netcdf": """(tas - 272).to_netcdf("out.netcdf")
        or xr.open_dataset("out.netcdf").tas[::900].values""",
    "matrix_product": "(lambda x: x.T @ x)(tas.data.reshape(-1, tas.lon.size) - 288).compute()",
    "dataframe_groupby": 'dd.read_parquet("table").groupby("station").rain.mean().compute().sort_index()',
    "dataframe_set_index": 'dd.read_parquet("table").set_index("rain").station.diff().abs().mean().compute()',
    "dataframe_csv": 'dd.read_csv("*.csv").query("rain > 0.5").station.value_counts().compute().sort_index()',
    "bag": 'sorted(db.read_text("*.csv").map(lambda line: len(line.split(",")[2])).frequencies())',
    "delayed": """dask.delayed(sum)(
        [dask.delayed(lambda x: 2 * x)(dask.delayed(lambda x: x + 1)(seed + index)) for index in range(2000)]
    ).compute()""",
    "delayed_chain": "functools.reduce(dask.delayed(lambda x, y: x + y), range(200), seed).compute()",
    "small_graphs": "[(da.ones(100, chunks=25) * (seed + index)).sum().compute() for index in range(50)]",
    "point_reads": "[tas[index * 70 % len(tas), 3, 4].values for index in range(50)]",
}
_SCRIPT = """
import functools, pickle, time
import dask, dask.array as da, dask.bag as db, dask.dataframe as dd, numpy as np, xarray as xr
{scheduler}
tas = xr.open_mfdataset("*.nc").tas
seed = {seed}
reports = dict()
for name, source in {workloads!r}.items():
    start = time.perf_counter()
    answer = eval("(%s)" % source)
    reports[name] = time.perf_counter() - start, np.array(answer)
with open("reports.pickle", "wb") as file:
    pickle.dump(reports, file)
"""
_LIBRARIES = "dask.array, dask.bag, dask.dataframe, netCDF4, pyarrow.parquet, xarray, zarr"


def generate_tables(directory: Path, file_count: int) -> None:
    """Write Parquet files of 500,000 rows, and CSV files of 100,000."""
    generator = np.random.default_rng()
    (directory / "table").mkdir()
    for index in range(file_count):
        columns = {"station": generator.zipf(1.3, 500_000) % 5000, "rain": generator.random(500_000)}
        table = pd.DataFrame(columns)
        table.to_parquet(directory / "table" / f"{index}.parquet")
        table[:100_000].to_csv(directory / f"{index}.csv")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=list(WORKLOADS), default=list(WORKLOADS))
    parser.add_argument("--years", type=int, default=10)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    workloads = {name: WORKLOADS[name] for name in arguments.workloads}
    samples = defaultdict(lambda: defaultdict(list))
    for _ in range(arguments.repeats):
        with start_cluster(3, arguments.workers) as scratch_directory:
            data_directory = scratch_directory / "data"
            generate_files(data_directory, arguments.years, 180)
            generate_tables(data_directory, 2 * arguments.workers)
            seed = np.random.default_rng().integers(2**40)
            answers = defaultdict(list)
            for tool in ("recell", "dask"):
                scheduler = format_scheduler_setup(tool, arguments.workers, _LIBRARIES)
                script = _SCRIPT.format(scheduler=scheduler, seed=seed, workloads=workloads)
                run_timed(
                    [sys.executable, "-c", script], create_environment(scratch_directory), data_directory
                )
                reports = pickle.loads((data_directory / "reports.pickle").read_bytes())
                for name, (duration, answer) in reports.items():
                    samples[name][f"{tool}_s"].append(duration)
                    answers[name].append(answer)
                shutil.rmtree(data_directory / "out.zarr", ignore_errors=True)
                (data_directory / "out.netcdf").unlink(missing_ok=True)
            for name, (actual, expected) in answers.items():
                np.testing.assert_allclose(actual, expected, rtol=1e-6, err_msg=name)
    for name, fields in samples.items():
        summaries = {field: summarize_samples(values) for field, values in fields.items()}
        print_record("dask_graphs", workload=name, **summaries)


if __name__ == "__main__":
    main()
