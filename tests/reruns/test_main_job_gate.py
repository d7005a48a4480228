"""The main job: which cells and tasks execute when a colleague or a partner edits the threshold in cell 9.

The notebooks have the habits that a conservative rule could mistake for an input or a side effect: timers,
a history attribute and a log file. Every run is a new process. The colleague and the partner start with an
empty client cache, a day after the author. A change that fails a test here makes ordinary notebooks rerun.
"""

import shutil
import sys
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import pytest
import xarray as xr

from tests.support.bundles import create_partner
from tests.support.dates import set_local_date
from tests.support.notebooks import Project

FILE_COUNT = 3
TEMPERATURES = np.random.default_rng(0).normal(295, 8, (FILE_COUNT, 20, 4, 5))

# A cell that opens a log file executes in every run.
LOGGING_CELL = 2
SETUP_LOGGING = (
    "logging.basicConfig(filename='analysis.log', level=logging.INFO, format='%(asctime)s %(message)s')\n"
    "logger = logging.getLogger('analysis')\n"
    "logger.info('started at %s', datetime.datetime.now())"
)
START_TIMER = "\nnotebook_start = datetime.datetime.now()\nlogger.info('reading the data')"
PRINT_DURATION = "print(f'cells 3 to 8 took {datetime.datetime.now() - notebook_start}')"


def build_task_cells(threshold):
    return [
        "import datetime, glob, logging, time\nimport numpy as np\nimport recell\nimport helpers",
        SETUP_LOGGING,
        "paths = sorted(glob.glob('data/*.npy'))\nprint(len(paths), 'files on', datetime.date.today())"
        + START_TIMER,
        "@recell.task\n"
        "def load(path):\n"
        "    COUNT('load')\n"
        "    started = datetime.datetime.now()\n"
        "    field = np.load(path)\n"
        "    print(time.strftime('%H:%M:%S'), 'loaded in', datetime.datetime.now() - started)\n"
        "    return field\n"
        "@recell.task\n"
        "def convert(field):\n"
        "    COUNT('convert')\n"
        "    return helpers.to_celsius(field)",
        "start = time.time()\n"
        "fields = convert.map(load.map(paths))\n"
        "means = [field.mean() for field in fields.result()]\n"
        "helpers.log(f'converted in {time.time() - start:.1f} s')",
        "climatology = float(np.mean(means))\nnp.save('climatology.npy', climatology)",
        "@recell.task\n"
        "def count_hot_days(field, threshold):\n"
        "    COUNT('count')\n"
        "    return int((field > threshold).sum())",
        PRINT_DURATION,
        f"threshold = {threshold}\n"
        "hot_days = sum(count_hot_days.map(fields, threshold=threshold).result())\n"
        "logger.info('%d hot days', hot_days)",
        "with open('result.txt', 'w') as file:\n    print(hot_days, file=file)\nprint(hot_days)",
        "print(round(climatology, 3))",
    ]


def write_task_inputs(project):
    project.write_file(
        "helpers.py",
        "import datetime\n"
        "def to_celsius(field):\n    return field - 273.15\n"
        "def log(message):\n    print(datetime.datetime.now().isoformat(), message)\n",
    )
    for index, field in enumerate(TEMPERATURES):
        np.save(project.write_file(f"data/{index}.npy", b""), field)


def build_xarray_cells(threshold):
    return [
        "import datetime, logging, time\nimport numpy as np\nimport pandas as pd\nimport xarray as xr",
        SETUP_LOGGING,
        "dataset = xr.open_mfdataset('data/*.nc')" + START_TIMER,
        "def convert(block):\n    if block.size > 1:\n        COUNT('convert')\n    return block - 273.15",
        "celsius = xr.apply_ufunc(convert, dataset.tasmax, dask='parallelized', output_dtypes=[float])",
        "start = time.perf_counter()\n"
        "climatology = celsius.mean('time').compute()\n"
        "print(f'{time.perf_counter() - start:.1f} s')",
        "climatology.attrs['history'] = f'{pd.Timestamp.now():%Y-%m-%d %H:%M}: mean over time'\n"
        "climatology.to_netcdf('climatology.nc')",
        PRINT_DURATION,
        f"threshold = {threshold}\n"
        "hot_days = int((celsius > threshold).sum().compute())\n"
        "logger.info('%d hot days', hot_days)",
        "with open('result.txt', 'w') as file:\n    print(hot_days, file=file)\nprint(hot_days)",
        "print(round(float(climatology.mean()), 3))",
    ]


def write_xarray_inputs(project):
    for index, field in enumerate(TEMPERATURES):
        days = np.arange(len(field)) + index * len(field)
        dataset = xr.Dataset({"tasmax": (("time", "lat", "lon"), field)}, {"time": days})
        dataset.to_netcdf(project.write_file(f"data/{index}.nc", b""))


def build_zarr_cells(threshold):
    """The input has Zarr format 2 and its default codec, Blosc. xarray makes a `partial` of the function."""
    cells = build_xarray_cells(threshold)
    cells[0] += "\nfrom numcodecs import Blosc"
    cells[2] = "dataset = xr.open_zarr('data/tasmax.zarr')" + START_TIMER
    cells[3] = cells[3].replace("(block)", "(block, offset)").replace("273.15", "offset")
    cells[4] = cells[4].replace("dask=", "kwargs={'offset': 273.15}, dask=")
    return cells


def write_zarr_inputs(project):
    pytest.importorskip("zarr")
    values = np.concatenate(TEMPERATURES)
    dataset = xr.Dataset({"tasmax": (("time", "lat", "lon"), values)}, {"time": np.arange(len(values))})
    dataset.chunk(time=TEMPERATURES.shape[1]).to_zarr(project.directory / "data/tasmax.zarr", zarr_format=2)


class Notebook(NamedTuple):
    """`first_tasks` are the COUNT labels of the first run, and `edit_tasks` those of a threshold edit."""

    build_cells: Callable[[int], list[str]]
    write_inputs: Callable[[Project], None]
    first_tasks: list[str]
    edit_tasks: list[str]


NOTEBOOKS = {
    "tasks": Notebook(build_task_cells, write_task_inputs, ["load", "convert", "count"], ["count"]),
    "xarray": Notebook(build_xarray_cells, write_xarray_inputs, ["convert"], []),
    "zarr": Notebook(build_zarr_cells, write_zarr_inputs, ["convert"], []),
}


def assert_run(project, cells, threshold, executed, tasks, *arguments):
    """Assert the answers, the cells besides LOGGING_CELL, and one task per file for each of `tasks`."""
    result = project.run(cells, *arguments)
    reasons = {cell["index"]: cell["reason"] for cell in result.report["cells"] if cell["reason"]}
    assert (result.executed, result.replayed) == (sorted({LOGGING_CELL, *executed}), []), reasons
    assert result.counts == Counter(tasks * FILE_COUNT), reasons
    celsius = TEMPERATURES - 273.15
    expected_count = f"{(celsius > threshold).sum()}\n"
    assert result.texts[-2:] == [expected_count, f"{round(celsius.mean(), 3)}\n"]
    assert (project.directory / "result.txt").read_text() == expected_count
    assert (project.directory / "analysis.log").read_text().endswith(f" {expected_count.strip()} hot days\n")


@pytest.fixture(params=NOTEBOOKS)
def notebook(request):
    return NOTEBOOKS[request.param]


@pytest.fixture
def author(notebook, cluster, tmp_path):
    """A project that has run `notebook` with a threshold of 30."""
    project = Project(tmp_path)
    notebook.write_inputs(project)
    set_local_date(project, is_next_day=False)
    assert_run(project, notebook.build_cells(30), 30, range(1, 12), notebook.first_tasks)
    return project


def test_colleague_executes_only_what_depends_on_the_threshold(notebook, author):
    colleague = author.copy_for_colleague()
    set_local_date(colleague, is_next_day=True)
    assert_run(colleague, notebook.build_cells(25), 25, [9, 10], notebook.edit_tasks)
    assert_run(author, notebook.build_cells(25), 25, [], [])


def test_author_edits_after_the_inputs_were_purged(notebook, author):
    shutil.rmtree(author.directory / "data")
    assert_run(author, notebook.build_cells(25), 25, [9, 10], notebook.edit_tasks, "--missing-inputs=assume")


def test_partner_without_inputs_runs_and_edits(notebook, author, create_cluster, tmp_path):
    partner = create_partner(author, create_cluster(stores=1, workers=1))
    set_local_date(partner, is_next_day=True)
    author.run_command("export", author.name, tmp_path / "bundle")
    partner.run_command("import", tmp_path / "bundle", "--name", partner.name, "-o", partner.directory)
    (author.directory / "data").rename(tmp_path / "moved-data")
    assert_run(partner, None, 30, [], [])
    assert_run(partner, notebook.build_cells(25), 25, [9, 10], notebook.edit_tasks)


@pytest.mark.parametrize("kind", ["xarray", "zarr"])
def test_cells_and_checkpoint_share_one_result_of_a_function_that_varies(kind, cluster, tmp_path):
    def build_cells(threshold):
        cells = NOTEBOOKS[kind].build_cells(threshold)
        cells[3] += " + time.monotonic_ns() % 1009 / 1009"
        return [*cells, "print(float(celsius.max()))", f"print(float(celsius.values.max()))\n{threshold};"]

    project = Project(tmp_path)
    NOTEBOOKS[kind].write_inputs(project)
    first = project.run(build_cells(30))
    second = project.copy_for_colleague().run(build_cells(25))
    source = f"import recell\nprint(float(recell.load_checkpoint({project.name!r})['celsius'].max()))"
    maxima = [*first.texts[-2:], *second.texts[-2:], project.run_python("-c", source).stdout]
    assert maxima == [maxima[0]] * 5
    assert (first.counts, second.counts) == ({"convert": FILE_COUNT}, {})
    assert (second.executed, second.replayed) == ([LOGGING_CELL, 9, 10, 13], [])


@pytest.mark.skipif(sys.version_info < (3, 15), reason="lazy imports are new in Python 3.15")
def test_resolving_a_lazy_import_replays_no_cell(cluster, tmp_path):
    project = Project(tmp_path)
    library = project.write_file(
        "site-packages/sensors.py", "lazy import wave\ndef read(): return wave.Error"
    )
    project.environment["PYTHONPATH"] = str(library.parent)
    cells = ["import sensors", "import sys\nprint(sensors.read())"]
    project.run([*cells, "print(1)"])
    project.check([*cells, "print(2)"], executed=[3])
