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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cell replaces metadata that it read")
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


def test_append_to_a_partial_chunk_is_restored(author, request):
    cells = [
        "import xarray as xr\ndataset = xr.Dataset({'tas': ('time', [1.0])})",
        "dataset.to_zarr('out.zarr', mode='w', encoding={'tas': {'chunks': 4}});",
        "(dataset + 1).to_zarr('out.zarr', append_dim='time');",
        "print(xr.open_zarr('out.zarr').tas.values)",
    ]
    results = [author.run(cells) for _ in range(2)]
    assert [item.texts[-1] for item in results] == ["[1. 2.]\n"] * 2
    request.applymarker(pytest.mark.xfail(strict=True, reason="the cell replaces a chunk that it read"))
    assert results[1].executed == []
