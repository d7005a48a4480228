"""A file that an earlier cell left open is read in the version that a fresh run would see."""

import io

import numpy as np
import pytest
import xarray as xr

from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.support.notebooks import Project

IMPORTS = "import os, shutil, numpy as np, xarray as xr"
READERS = {
    "file": ("open('work.npy', 'rb', buffering=0)", "os.pread(reader.fileno(), 1, 128)"),
    "memory map": ("{'array': np.load('work.npy', mmap_mode='r')}", "reader['array'][0]"),
}


@pytest.fixture
def project(cluster, tmp_path):
    project, stream = Project(tmp_path), io.BytesIO()
    np.save(stream, np.zeros(3, np.uint8))
    project.write_file("template.npy", stream.getvalue())
    return project


def build_cells(reader, value):
    update = f"with open('work.npy', 'r+b') as file:\n    file.seek(128)\n    file.write(bytes([{value}]))"
    return [
        IMPORTS,
        "shutil.copy('template.npy', 'work.npy');",
        f"reader = {READERS[reader][0]}\nlabel = 'first'",
        "pass" if value is None else f"{update}\ndel file",
        f"print({READERS[reader][1]})",
        "print(label)",
    ]


@pytest.mark.parametrize("reader", READERS)
def test_read_through_an_earlier_handle_depends_on_the_file(project, reader):
    project.check(build_cells(reader, None))
    for value in (1, 2, 1):
        assert 6 not in project.check(build_cells(reader, value)).executed
    project.check(executed=[])
    project.copy_for_colleague().check(executed=[])


@pytest.mark.parametrize("reader", READERS)
def test_restored_update_reaches_an_open_handle(project, reader):
    cells = build_cells(reader, 1)
    project.check(cells)
    cells[2] += "\nunused = 1"
    cells[4] += "\nunused = 2"
    project.check(cells)


def test_read_through_an_earlier_netcdf_dataset_depends_on_the_file(project):
    dataset = xr.Dataset({"t": ("x", np.zeros(2**20, "f4"))})
    dataset.to_netcdf(project.directory / "template.nc", format="NETCDF3_CLASSIC")
    for value in (1, 2):
        update = f"with netCDF4.Dataset('work.nc', 'r+') as file:\n    file['t'][:] = {value}\ndel file"
        cells = ["import netCDF4, shutil", "shutil.copy('template.nc', 'work.nc');"]
        cells += ["reader = netCDF4.Dataset('work.nc')", update, "print(reader['t'][-1])"]
        assert project.run(cells).texts[-1] == f"{value}.0\n"


def test_graph_reads_the_replaced_file_that_its_dataset_has_open(project):
    xr.Dataset({"t": ("x", [1, 2, 3, 4])}).to_netcdf(project.directory / "a.nc")
    xr.Dataset({"t": ("x", [5, 6, 7, 8])}).to_netcdf(project.directory / "b.nc")
    cells = [IMPORTS, "data = xr.open_dataset('a.nc', chunks={'x': 1})", "os.replace('b.nc', 'a.nc')"]
    assert project.run([*cells, "print(int(data.t.sum()))"]).texts[-1] == "10\n"


@pytest.mark.parametrize("closes_dataset", [False, True])
def test_buffers_of_an_outdated_hdf5_handle_are_not_saved(project, closes_dataset):
    def write_dataset(value):
        xr.Dataset({"t": ("x", [value] * 100)}).to_netcdf(project.root / "new.nc")
        project.write_file("a.nc", (project.root / "new.nc").read_bytes())

    cells = [IMPORTS, "data = xr.open_dataset('a.nc')", "print(int(data.t.max()))"]
    write_dataset(1)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        if closes_dataset:
            kernel.execute_cell("data.close()", "close")
        write_dataset(2)
        run_cells(kernel, project, cells)
    result = project.run(cells)
    assert result.texts[-1] == "2\n"
    assert not (closes_dataset and result.executed)
