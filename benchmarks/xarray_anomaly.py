"""An xarray anomaly and threshold analysis over monthly netCDF files, on recell and on dask.distributed.

Each run is a new process and each repeat has new data. Times cover opening the files and computing; they
exclude the start of either cluster and imports, in workers too. `notebook_edit` is instead the whole
`recell run` command for the same analysis as a notebook. `open_s` and `build_s` are xarray's own
work, and `compute_s` is the scheduler's. Every recell answer is compared with Dask's.
"""

import argparse
import json
import os
import shutil
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
import xarray as xr

from benchmarks.harness import (
    RECELL_COMMAND,
    check_equal,
    print_record,
    run_timed,
    start_cluster,
    summarize_samples,
    write_notebook,
)

_ANOMALY = """
climatology = temperature.groupby("time.month").mean()
anomaly = temperature.groupby("time.month") - climatology
result = (anomaly > threshold).resample(time="YS").sum()
"""
WORKLOADS = {
    "anomaly": _ANOMALY,
    "filtered_anomaly": """
def remove_spikes(block):
    return scipy.ndimage.median_filter(block, size=(1, 7, 7))

temperature = xr.apply_ufunc(remove_spikes, temperature, dask="parallelized", output_dtypes=["f4"])
"""
    + _ANOMALY,
    "mean": 'result = temperature.mean("time") - threshold',
}
_SCHEDULERS = {
    "recell": """import recell, recell.client.session
dask.config.set(scheduler=recell.dask_get, dataframe__shuffle__method="tasks")
recell.client.session.get_session().on_notice = exit  # A local fallback would invalidate the run.
libraries = {libraries}
recell.task(lambda _: libraries and time.sleep(0.5), cache=False).map(range(2 * {worker_count})).result()""",
    "dask": """from distributed import Client
client = Client(n_workers={worker_count}, threads_per_worker=1, dashboard_address="127.0.0.1:0")
client.run(exec, "import {libraries}")""",
}
_SCRIPT = """
import hashlib, json, time
import dask.array, netCDF4, scipy.ndimage, xarray as xr
{scheduler}
threshold = {threshold}
start = time.perf_counter()
temperature = xr.open_mfdataset("*.nc").tas
opened = time.perf_counter()
{workload}
built = time.perf_counter()
values = result.values
end = time.perf_counter()
print(json.dumps(dict(
    total_s=end - start,
    open_s=opened - start,
    build_s=built - opened,
    compute_s=end - built,
    answer=hashlib.sha256(values.tobytes()).hexdigest(),
    task_count=len(dask.array.optimize(result.data.dask, result.data.__dask_keys__())),
)))
"""
_LIBRARIES = "dask.array, netCDF4, scipy.ndimage, xarray"
PHASES = {"cold": 3.0, "edit": 4.0}


def format_scheduler_setup(tool: str, worker_count: int, libraries: str) -> str:
    """Return source that makes `tool` Dask's scheduler, and imports `libraries` here and in its workers."""
    return f"import {libraries}\n" + _SCHEDULERS[tool].format(worker_count=worker_count, libraries=libraries)


def create_environment(scratch_directory: Path) -> dict[str, Path]:
    return {
        "RECELL_CLUSTER": scratch_directory / "cluster" / "cluster.toml",
        "RECELL_HOME": scratch_directory / "home",
    }


def generate_files(directory: Path, year_count: int, latitude_count: int) -> int:
    """Write one file of daily fields per month, and return their total size."""
    directory.mkdir()
    generator = np.random.default_rng()
    days = np.arange("1991", str(1991 + year_count), dtype="datetime64[D]")
    for month in np.unique(days.astype("datetime64[M]")):
        times = days[days.astype("datetime64[M]") == month].astype("datetime64[ns]")
        noise = generator.standard_normal((len(times), latitude_count, 2 * latitude_count), dtype="f4")
        values = 3 * noise + np.float32(288 - 10 * np.cos(month.astype(int) * np.pi / 6))
        dataset = xr.Dataset({"tas": (("time", "lat", "lon"), values)}, {"time": times})
        dataset.to_netcdf(directory / f"{month}.nc")
    return measure_size(directory)


def measure_size(directory: Path) -> int:
    return sum(os.stat(path).st_blocks * 512 for path in directory.rglob("*") if path.is_file())


def run_analysis(
    name: str,
    threshold: float,
    data_directory: Path,
    environment: dict[str, Path],
    tool: str | None = None,
    worker_count: int = 0,
) -> dict:
    """Return the report of workload `name` from a new process. Without `tool`, it uses Dask's threads."""
    scheduler = format_scheduler_setup(tool, worker_count, _LIBRARIES) if tool else ""
    script = _SCRIPT.format(scheduler=scheduler, threshold=threshold, workload=WORKLOADS[name])
    return json.loads(run_timed([sys.executable, "-c", script], environment, data_directory)[1])


def time_notebook_edit(name: str, environment: dict[str, Path], data_directory: Path) -> float:
    path = data_directory / "analysis.ipynb"
    preparation, _, analysis = WORKLOADS[name].strip().rpartition("\n")
    for threshold in (5.0, 6.0):
        cells = [
            "import hashlib, scipy.ndimage, xarray as xr\nfrom distributed import Client\nclient = Client()",
            'temperature = xr.open_mfdataset("*.nc").tas',
            preparation,
            f"threshold = {threshold}",
            f"{analysis}\nprint(hashlib.sha256(result.values.tobytes()).hexdigest())",
        ]
        write_notebook(path, cells)
        wall_time, _ = run_timed([*RECELL_COMMAND, "run", path, "-o", path], environment)
    expected = run_analysis(name, threshold, data_directory, {})["answer"]
    answer = "".join(json.loads(path.read_text())["cells"][-1]["outputs"][-1]["text"]).strip()
    check_equal(f"{name} notebook", answer, expected)
    return wall_time


def run_workload(name: str, scratch_directory: Path, arguments: argparse.Namespace) -> None:
    data_directory, store_directory = scratch_directory / "data", scratch_directory / "cluster" / "data"
    environment = create_environment(scratch_directory)
    samples = defaultdict(lambda: defaultdict(list))
    for _ in range(arguments.repeats):
        input_size = generate_files(data_directory, arguments.years, arguments.latitudes)
        for phase, threshold in PHASES.items():
            reports = {}
            store_size = measure_size(store_directory)
            for tool in _SCHEDULERS:
                reports[tool] = run_analysis(
                    name, threshold, data_directory, environment, tool, arguments.workers
                )
                for field in ("total_s", "open_s", "build_s", "compute_s"):
                    samples[phase][f"{tool}_{field}"].append(reports[tool][field])
            check_equal(f"{name} {phase}", reports["recell"]["answer"], reports["dask"]["answer"])
            samples[phase]["stored_fraction_per_copy"].append(
                (measure_size(store_directory) - store_size) / 2 / input_size
            )
        if not arguments.skip_notebook:
            duration = time_notebook_edit(name, environment, data_directory)
            samples["notebook_edit"]["recell_total_s"].append(duration)
        shutil.rmtree(data_directory)
    for phase, fields in samples.items():
        print_record(
            "xarray_anomaly",
            workload=name,
            phase=phase,
            input_bytes=input_size,
            dask_task_count=reports["dask"]["task_count"],
            **{field: summarize_samples(values) for field, values in fields.items()},
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=list(WORKLOADS), default=list(WORKLOADS))
    parser.add_argument("--years", type=int, default=10)
    parser.add_argument("--latitudes", type=int, default=180)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--skip-notebook", action="store_true")
    arguments = parser.parse_args()
    for name in arguments.workloads:
        with start_cluster(3, arguments.workers) as scratch_directory:
            run_workload(name, scratch_directory, arguments)


if __name__ == "__main__":
    main()
