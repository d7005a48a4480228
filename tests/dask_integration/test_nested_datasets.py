"""A grid of files whose columns are combined in tasks gives the dataset that xarray gives."""

import dask
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from recell.client.dask.graph import costs, source
from recell.client.dask.hooks.nested_datasets import open_path_grid
from recell.client.dask.submission import Submission

pytestmark = [pytest.mark.usefixtures("session"), pytest.mark.filterwarnings("ignore::FutureWarning")]

DIMENSIONS = ["member", "time"]
OPTIONS = {
    "defaults": {},
    "all": {"data_vars": "all", "coords": "all", "chunks": {"x": 1}},
    "minimal": {"data_vars": ["tas"], "coords": "minimal", "compat": "override", "join": "override"},
    "different": {"data_vars": "different", "compat": "equals", "combine_attrs": "drop_conflicts"},
    "preprocess": {"preprocess": lambda dataset: dataset.isel(x=[1]) * 2, "drop_variables": ["height"]},
    "index": {"concat_dim": [pd.Index(["a", "b"], name="member"), "time"], "engine": "netcdf4"},
}


def write_grid(directory, shape):
    paths = np.empty(shape, object)
    for number, index in enumerate(np.ndindex(shape)):
        variables = {"tas": (("time", "x"), [[number, 0.5]]), "area": ("x", [1.0, 2.0])}
        coordinates = {"time": [index[-1]], "x": [0, 1], "height": float(number == 1)}
        paths[index] = directory / f"{number}.nc"
        xr.Dataset(variables, coordinates, {"number": number, "model": "m"}).to_netcdf(paths[index])
    return paths.tolist()


def assert_equals_xarray(paths, **options):
    options = {"combine": "nested", "concat_dim": DIMENSIONS} | options
    actual = open_path_grid(xr.open_mfdataset, paths, parallel=True, **options)
    with dask.config.set(scheduler="sync"):
        expected = xr.open_mfdataset(paths, **options)
    assert actual.encoding == expected.encoding
    np.testing.assert_equal(
        *(
            [(name, item.chunks, item.encoding) for name, item in dataset.variables.items()]
            for dataset in (actual, expected)
        )
    )
    xr.testing.assert_identical(actual.compute(), expected.compute(scheduler="sync"))
    actual.close()


@pytest.mark.parametrize("name", OPTIONS)
def test_options(tmp_path, name):
    assert_equals_xarray(write_grid(tmp_path, (2, 3)), **OPTIONS[name])


@pytest.mark.parametrize("name", ["defaults", "preprocess", "index"])
def test_files_open_during_translation_with_the_tasks_of_a_whole_plan(tmp_path, session, monkeypatch, name):
    paths, early_counts, run_tasks = write_grid(tmp_path, (2, 4)), [], Submission.run_tasks
    options = {"combine": "nested", "concat_dim": DIMENSIONS, "parallel": True} | OPTIONS[name]

    def count_early_tasks(submission, *arguments, **options):
        early_counts.append(sum(len(batch.results) for batch in submission.list_batches()))
        return run_tasks(submission, *arguments, **options)

    monkeypatch.setattr(Submission, "run_tasks", count_early_tasks)
    with monkeypatch.context() as patch:
        patch.setattr(costs, "WINDOW_LENGTH", 2)
        assert_equals_xarray(paths, **OPTIONS[name])
    with session.submitter.record_tasks() as log:
        open_path_grid(xr.open_mfdataset, paths, **options)
    assert early_counts[0] >= 4 and early_counts[-1] == 0
    assert log.get_counts().executed == 0 < log.get_counts().reused


@pytest.mark.parametrize("name", ["defaults", "all", "preprocess"])
def test_layers_of_equal_files_share_a_translation_with_the_same_tasks(tmp_path, session, monkeypatch, name):
    options = {"combine": "nested", "concat_dim": DIMENSIONS, "parallel": True} | OPTIONS[name]
    blocks = open_path_grid(xr.open_mfdataset, write_grid(tmp_path, (3, 4)), **options).tas.data
    result = blocks.map_blocks(np.sort, dtype=float).cumsum(0) + blocks
    loaded_layers, load_layer = [], source.load_for_translation
    monkeypatch.setattr(
        source, "load_for_translation", lambda item: loaded_layers.append(item) or load_layer(item)
    )
    np.testing.assert_array_equal(result.compute(), result.compute(scheduler="sync"))
    shared_count = len(loaded_layers)
    monkeypatch.setattr(source, "compute_signature", lambda packed: None)
    with session.submitter.record_tasks() as log:
        result.compute()
    assert log.get_counts().executed == 0 < log.get_counts().reused
    assert name == "all" or shared_count <= len(loaded_layers) - shared_count - 11


def test_three_dimensions(tmp_path):
    assert_equals_xarray(write_grid(tmp_path, (2, 2, 3)), concat_dim=["model", *DIMENSIONS])


def test_conflict_raises_the_error_of_xarray(tmp_path):
    with pytest.raises(xr.MergeError, match="combine_attrs='identical'"):
        assert_equals_xarray(write_grid(tmp_path, (2, 2)), combine_attrs="identical")


@pytest.mark.parametrize(
    ("paths", "options"),
    [
        ([["a", "b"], ["c"]], {}),
        ([["a", "b"], "c"], {}),
        ([[], []], {}),
        ([("a", "b"), ("c", "d")], {}),
        ([["a", "b"], ["c", "d"]], {"attrs_file": "b"}),
    ],
)
def test_other_calls_are_left_to_xarray(paths, options):
    assert (
        open_path_grid(xr.open_mfdataset, paths, combine="nested", concat_dim=DIMENSIONS, **options) is None
    )


@pytest.mark.parametrize("setup", ["", "from dask.distributed import Client; client = Client()"])
def test_changed_file_reruns_only_its_column(project, setup):
    write_grid(project.directory, (2, 3))
    cells = [
        f"import recell; from xarray import open_mfdataset\n{setup}",
        "paths = [[f'{3 * row + column}.nc' for column in range(3)] for row in range(2)]\n"
        f"options = dict(combine='nested', concat_dim={DIMENSIONS}, data_vars='all', parallel=True)\n"
        "dataset = open_mfdataset(paths, **options)",
        "print(float(dataset.tas.sum()), float(dataset.height.sum()))",
        "print(recell.task(lambda: float(open_mfdataset(['5.nc']).tas.sum())).submit().result())",
    ]
    assert project.run(cells).texts[2:] == ["18.0 1.0\n", "5.5\n"]
    changed = xr.load_dataset(project.directory / "5.nc").assign_coords(height=2.0)
    changed.assign(tas=changed.tas + 1).to_netcdf(project.directory / "5.nc")
    result = project.copy_for_colleague().run(cells)
    assert result.texts[2:] == ["20.0 3.0\n", "7.5\n"]
    assert result.report["cells"][1]["tasks"]["executed"] == 2
