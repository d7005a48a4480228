"""Tasks write the files of `save_mfdataset`, which equal those that the kernel would write."""

import pytest
import xarray as xr

from tests.support.dask_workloads import IMPORTS

DEFINE_DATASETS = """
import pandas as pd
values = da.random.default_rng(0).random((90, 8, 6), chunks=(20, 4, 6))
times = pd.date_range("2000-01-01", periods=90)
dataset = xr.Dataset(
    {
        "tas": (("time", "y", "x"), values, {"units": "K"}),
        "weight": ("x", np.arange(6.0)),
        "onset": ("time", da.from_array(times.values, chunks=20)),
    },
    {"time": times, "height": 2.0, "area": (("y", "x"), values[0])},
    {"title": "test"},
)
dataset.tas.encoding.update(zlib=True, dtype="i2", scale_factor=0.001, _FillValue=-1)
dataset.encoding["unlimited_dims"] = {"time"}
months = [dataset.sel(time=f"2000-{month}") for month in (1, 2, 3)]
"""
SAVE = "xr.save_mfdataset(months, [f'{}-{{index}}.nc' for index in range(3)])"
READ = "print(float(xr.open_mfdataset('task-*.nc', data_vars='minimal').tas.sum()))"


def test_files_equal_the_kernels_and_are_put_back_on_a_hit(project):
    in_kernel = f"with dask.config.set(scheduler='sync'):\n    {SAVE.format('kernel')}"
    cells = [IMPORTS, DEFINE_DATASETS, in_kernel, SAVE.format("task"), READ]
    result = project.run(cells)
    assert result.report["cells"][3]["tasks"]["executed"] == 3
    for index in range(3):
        paths = [project.directory / f"{name}-{index}.nc" for name in ("task", "kernel")]
        actual, expected = (xr.load_dataset(path, decode_cf=False) for path in paths)
        xr.testing.assert_identical(actual, expected)
        assert list(actual.variables) == list(expected.variables)
        assert actual.encoding["unlimited_dims"] == {"time"} and actual.tas.encoding["zlib"]
        paths[0].unlink()
    edited = project.copy_for_colleague().run([*cells[:3], f"pass\n{cells[3]}", READ])
    assert edited.report["cells"][3]["tasks"] == {"submitted": 3, "executed": 0, "reused": 3}
    assert edited.texts[-1] == result.texts[-1]


def test_files_are_replaced_after_an_edit(project):
    for seed in (0, 1):
        definition = DEFINE_DATASETS.replace("rng(0)", f"rng({seed})")
        comparison = "print(abs(xr.load_dataset('task-1.nc').tas - months[1].tas).max().values < 0.001)"
        assert project.run([IMPORTS, definition, SAVE.format("task"), comparison]).texts[-1] == "True\n"


@pytest.mark.parametrize(
    ("statement", "error"),
    [
        ("xr.save_mfdataset(months, ['a.nc'] * 3)", "ValueError"),
        ("xr.save_mfdataset(months, [f'absent/{index}.nc' for index in range(3)])", "Error"),
        (
            "months = [xr.open_dataset(f'task-{index}.nc', chunks={}) for index in range(3)]\n"
            + SAVE.format("task"),
            "PermissionError",
        ),
    ],
    ids=["equal_paths", "absent_directory", "own_input"],
)
def test_invalid_call_raises_xarrays_error(project, statement, error):
    source = f"try:\n    exec({statement!r})\nexcept Exception as error:\n    print(type(error).__name__)"
    assert error in project.run([IMPORTS, DEFINE_DATASETS, SAVE.format("task"), source]).texts[-1]


def test_file_that_the_kernel_has_open_is_not_replaced(project):
    xr.Dataset({"tas": ("time", [1.0] * 4)}).to_netcdf(project.directory / "a.nc")
    cells = [
        "import xarray as xr\nopened = xr.open_dataset('a.nc')\nopened.tas[0].item()",
        "new = xr.Dataset({'tas': ('time', [2.0] * 4)}).chunk(2)",
        "xr.save_mfdataset([new, new], ['a.nc', 'b.nc'])",
    ]
    assert "PermissionError" in project.run(cells, exit_code=1).process.stderr
