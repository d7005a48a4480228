"""The usual ways to write a result cost no rerun, even in the run right after its first appearance."""

import textwrap

import pytest

from tests.support.notebooks import Project

SETUP = """import os, pathlib, shutil, tempfile, time, fsspec, matplotlib.figure, recell, xarray as xr
dataset = xr.Dataset({"t": ("x", [1.0, 2.0])})"""
WRITERS = {
    "to_netcdf": "dataset.to_netcdf('out.nc')",
    "to_zarr": "dataset.to_zarr('out.zarr', mode='w')",
    "chunked to_zarr": "dataset.chunk(1).to_zarr('out.zarr', mode='w')",
    "rmtree and to_zarr": "shutil.rmtree('out.zarr', ignore_errors=True)\ndataset.to_zarr('out.zarr')",
    "h5netcdf": "dataset.to_netcdf('out.nc', engine='h5netcdf')",
    "chunked h5netcdf": "dataset.chunk(1).to_netcdf('out.nc', engine='h5netcdf')",
    "mapper": "dataset.to_zarr(fsspec.get_mapper('out.zarr', auto_mkdir=True), mode='w')",
    "chunked mapper": "dataset.chunk(1).to_zarr(fsspec.get_mapper('out.zarr', auto_mkdir=True), mode='w')",
    "savefig": "matplotlib.figure.Figure().savefig('out.png')",
    "makedirs": "os.makedirs('out/tables', exist_ok=True)\ndataset.to_pandas().to_csv('out/tables/t.csv')",
    "resolved directory": "pathlib.Path('out/tables').resolve().mkdir(parents=True, exist_ok=True)",
    "resolved file": "dataset.to_netcdf(os.path.realpath('out.nc'))",
    "rename": "dataset.to_netcdf('out.partial')\nos.replace('out.partial', 'out.nc')",
    "mkstemp": "descriptor, path = tempfile.mkstemp(dir='.')\nos.close(descriptor)\nos.rename(path, 'out')",
}


@pytest.mark.parametrize("is_task", [False, True], ids=["cell", "task"])
@pytest.mark.parametrize("writer", WRITERS)
def test_writer_is_reused_after_a_threshold_edit(cluster, tmp_path, writer, is_task):
    if "h5netcdf" in writer:
        pytest.importorskip("h5netcdf")
    project = Project(tmp_path)
    body = textwrap.indent(f"{WRITERS[writer]}\nreturn time.time_ns()", "    ")
    cells = [SETUP, "@recell.task\n" * is_task + f"def write_output():\n{body}"]
    # The edited cell submits the task again, so the task's own result must be the one that is reused.
    cells += [] if is_task else ["write_time = write_output()"]
    expression = "write_output.submit().result()" if is_task else "write_time"
    results = [project.run([*cells, f"threshold = {value}\nprint({expression})"]) for value in (30, 32, 35)]
    assert [result.executed for result in results[1:]] == [[len(cells) + 1]] * 2
    assert len({int(result.texts[-1]) for result in results}) == 1
    assert list(project.directory.glob("out*"))
