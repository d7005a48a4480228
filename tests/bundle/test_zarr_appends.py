"""A cell that extends the Zarr store of an earlier cell."""

import shutil

import pytest

from tests.bundle.test_assumed_inputs import share_notebook


def build_cells(options, first=1, second=2, factor=1):
    name, version = ("tas", 3) if "append_dim" in options else ("pr", 2)
    return [
        "import xarray as xr\ndef load(name, value):\n"
        "    return xr.Dataset({name: ('time', [value * float(open('scale.txt').read())])}).chunk()",
        f"load('tas', {first}).to_zarr('out.zarr', mode='w', zarr_format={version});",
        f"load({name!r}, {second}).to_zarr('out.zarr', {options});",
        f"print(sorted(({factor} * xr.open_zarr('out.zarr')).to_array().values.ravel().tolist()))",
    ]


@pytest.mark.parametrize("options", ["append_dim='time'", "mode='a', zarr_format=2"])
def test_append_to_an_earlier_cells_store_is_restored(author, partner, options):
    def check_run(project, expected_indexes, expected_values, **arguments):
        result = project.run(build_cells(options, **arguments))
        assert (result.executed, result.texts[-1]) == (expected_indexes, f"{expected_values}\n")

    author.write_file("scale.txt", "1")
    check_run(author, [1, 2, 3, 4], [1.0, 2.0])
    check_run(author, [4], [2.0, 4.0], factor=2)
    check_run(author, [3, 4], [1.0, 5.0], second=5)
    assert author.run(build_cells(options, first=7)).texts[-1] == "[2.0, 7.0]\n"
    shutil.rmtree(author.directory / "out.zarr")
    assert author.run(build_cells(options)).texts[-1] == "[1.0, 2.0]\n"
    share_notebook(author, partner)
    for _ in range(2):
        check_run(partner, [], [1.0, 2.0])
    check_run(partner, [4], [3.0, 6.0], factor=3)


def test_append_to_a_partial_chunk_is_restored(author):
    cells = [
        "import xarray as xr\ndataset = xr.Dataset({'tas': ('time', [1.0])})",
        "dataset.to_zarr('out.zarr', mode='w', encoding={'tas': {'chunks': 4}});",
        "(dataset + 1).to_zarr('out.zarr', append_dim='time');",
        "print(xr.open_zarr('out.zarr').tas.values)",
    ]
    results = [author.run(cells) for _ in range(2)]
    assert [item.texts[-1] for item in results] == ["[1. 2.]\n"] * 2
    assert results[1].executed == []


def test_appends_of_dask_arrays_are_restored_beside_a_dataset_that_was_opened_before(author):
    author.write_file("offsets.py", "OFFSET = 10")
    cells = [
        "import numpy as np, xarray as xr\n"
        "dataset = xr.Dataset({'tas': ('time', np.arange(15.0))}, {'time': np.arange(15)}).chunk(2)",
        "dataset.isel(time=slice(0, 5)).to_zarr('out.zarr', mode='w')",
        "first = xr.open_zarr('out.zarr')",
        "import offsets\n"
        "dataset.isel(time=slice(5, 9)).to_zarr('out.zarr', append_dim='time', align_chunks=True)",
        "dataset.isel(time=slice(9, 15)).to_zarr('out.zarr', append_dim='time', align_chunks=True)",
    ]
    source = "print(int(first.tas.sum()), int(xr.open_zarr('out.zarr').tas.sum()) + offsets.OFFSET * {})"
    assert author.run([*cells, source.format(0)]).texts[-1] == "10 105\n"
    for factor in (1, 2):
        result = author.run([*cells, source.format(factor)])
        assert (result.executed, result.texts[-1]) == ([6], f"10 {105 + 10 * factor}\n")


def test_append_to_a_store_that_no_cell_wrote_runs_every_time(author):
    source = "import xarray as xr\nxr.Dataset({{'tas': ('time', [1])}}).to_zarr('out.zarr', {});"
    author.run([source.format("mode='w'")])
    cells = [source.format("append_dim='time'"), "print(xr.open_zarr('out.zarr').tas.size)"]
    assert [author.run(cells).texts[-1] for _ in range(2)] == ["2\n", "3\n"]


def test_append_that_may_need_a_replay_is_restored(author, request):
    cells = [
        "import xarray as xr\ndataset = xr.Dataset({'tas': ('time', [1])})\n"
        "dataset.to_zarr('out.zarr', mode='w');",
        "items = (item for item in range(3))\ndataset.to_zarr('out.zarr', append_dim='time');",
    ]
    author.run(cells)
    result = author.run([*cells, "print(xr.open_zarr('out.zarr').tas.size)"])
    assert result.texts[-1] == "2\n"
    request.applymarker(
        pytest.mark.xfail(strict=True, reason="a replay cannot get the store's earlier version")
    )
    assert result.executed == [3]
