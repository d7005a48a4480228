"""Changes that execute work again although its result cannot differ."""

import pytest

from tests.support.notebooks import Project

TASK = '''OPTIONS = {"scale": 2, "title": "Draft"}
@recell.task
def scale_value(value):
    """Retrun the scaled value."""
    COUNT("call")
    return value * OPTIONS["scale"]'''
DELAYED_FUNCTION = """weights = [1, 2]
def scale_value(value):
    COUNT("call")
    return value * weights[1]"""
TASK_CELLS = ["import recell", TASK, "print(scale_value.submit(3).result())"]
DASK_CELLS = ["import dask", DELAYED_FUNCTION, "print(dask.delayed(scale_value)(3).compute())"]
XARRAY_CELLS = [
    "import numpy as np, xarray as xr",
    'config = {"scale": 2, "threshold": 28}',
    """def scale_block(block):
    "Retrun the scaled block."
    COUNT("call")
    return block * config["scale"]""",
    """data = xr.DataArray(np.ones(3)).chunk()
scaled = xr.apply_ufunc(scale_block, data, dask="parallelized", output_dtypes=[float])""",
    'print(int(scaled.where(scaled < config["threshold"]).sum()))',
]
EDITS = {
    "docstring": (TASK_CELLS, "Retrun", "Return"),
    "unused dictionary entry": (TASK_CELLS, "Draft", "Final"),
    "docstring of a block function": (XARRAY_CELLS, "Retrun", "Return"),
    "threshold beside a block function's entry": (XARRAY_CELLS, "28", "29"),
    "added Client": (DASK_CELLS, "print", "from dask.distributed import Client\nclient = Client()\nprint"),
}


@pytest.mark.parametrize("name", EDITS)
def test_irrelevant_edit_executes_no_task(cluster, tmp_path, request, name):
    project, (cells, old_text, new_text) = Project(tmp_path), EDITS[name]
    assert project.run(cells).counts["call"] == 1
    result = project.run([cell.replace(old_text, new_text) for cell in cells])
    assert result.texts[-1] == "6\n"
    if name == "added Client":
        request.applymarker(pytest.mark.xfail(strict=True, reason="the edit changes the task's fingerprint"))
    assert not result.counts["call"]


@pytest.mark.optional_libraries
def test_unrelated_file_beside_a_raster_executes_no_cell(cluster, tmp_path, request):
    pytest.importorskip("rasterio")
    project = Project(tmp_path)
    project.run_python("-c", "import PIL.Image; PIL.Image.new('L', (4, 4)).save('grid.tif')")
    project.run(["import rasterio", "print(rasterio.open('grid.tif').read(1).sum())"])
    assert project.run().executed == []
    project.write_file("notes.txt", "")
    result = project.run()
    request.applymarker(pytest.mark.xfail(strict=True, reason="GDAL lists the raster's directory"))
    assert result.executed == []
