"""A run that saw two versions of an input has recorded neither as the one that its lazy values read."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
import zarr

from tests.support.cluster import wait_until
from tests.support.notebooks import Project

pytestmark = pytest.mark.usefixtures("cluster")

IMPORTS = "import os, time, xarray as xr"
AWAIT_REPLACEMENT = (
    "open('../logs/ready', 'w').close()\nwhile not os.path.exists('../logs/replaced'): time.sleep(0.02)"
)
OPEN = "total = xr.open_dataset(PATH, chunks={}).tas.sum()"
PRINT_TOTAL = "print(float(total))"
READ_AGAIN = "maximum = float(xr.load_dataset(PATH).tas.max())"


def write_input(path, value):
    if path.is_dir():
        zarr.open_array(path / "tas", mode="r+")[:] = value
    elif path.suffix == ".zarr":
        xr.Dataset({"tas": ("x", np.full(4, value))}).to_zarr(path, consolidated=False)
    else:
        xr.Dataset({"tas": ("x", np.full(4, value))}).to_netcdf(path.with_name("new"))
        path.with_name("new").replace(path)


def load_total(project):
    source = f"import recell; print(float(recell.load_checkpoint({project.name!r})['total']))"
    return project.run_python("-c", source, exit_code=None)


@pytest.mark.parametrize(
    ("file_name", "cells"),
    [
        ("data.nc", [OPEN, AWAIT_REPLACEMENT, PRINT_TOTAL]),
        ("data.zarr", [OPEN, PRINT_TOTAL, AWAIT_REPLACEMENT, READ_AGAIN]),
        (
            "data.zarr",
            ["\n".join([OPEN, "print(float(xr.load_dataset(PATH).tas.sum()))", AWAIT_REPLACEMENT])],
        ),
    ],
    ids=["open handle", "two cells", "one cell"],
)
def test_lazy_value_gives_the_printed_value_or_names_the_input(tmp_path, file_name, cells):
    project = Project(tmp_path)
    path = project.directory / file_name
    write_input(path, 1.0)
    with ThreadPoolExecutor() as executor:
        run = executor.submit(
            project.run, [IMPORTS, *(cell.replace("PATH", repr(file_name)) for cell in cells)]
        )
        wait_until((project.log_directory / "ready").exists, 300, run)
        write_input(path, 2.0)
        (project.log_directory / "replaced").touch()
    printed = "".join(run.result().texts)
    with_new_version = load_total(project)
    write_input(path, 1.0)
    for process in (with_new_version, load_total(project)):
        assert process.stdout == printed or f"InputChangedError: Cannot read {path}" in process.stderr


def test_lazy_value_reads_a_file_that_the_notebook_updated_in_place(tmp_path):
    project = Project(tmp_path)
    write_input(project.directory / "data.nc", 1.0)
    update = "import netCDF4\nwith netCDF4.Dataset(PATH, 'r+') as file: file['tas'][:] = 3"
    project.run([IMPORTS, *(cell.replace("PATH", "'data.nc'") for cell in (READ_AGAIN, update, OPEN))])
    assert load_total(project).stdout == "12.0\n"


@pytest.mark.parametrize(
    "update",
    [
        "import netCDF4\nwith netCDF4.Dataset('data.nc', 'r+') as file: file['tas'][:] = 3",
        "os.remove('link.nc'); os.symlink('data.nc', 'link.nc')",
    ],
    ids=["in place", "link"],
)
def test_change_by_another_process_after_an_update_is_refused(tmp_path, update):
    project = Project(tmp_path)
    write_input(project.directory / "data.nc", 1.0)
    (project.directory / "link.nc").symlink_to("data.nc")
    opening = "import dask\ntotal = dask.delayed(lambda: float(xr.load_dataset(PATH).tas.sum()))()\n"
    cells = [IMPORTS, opening + "print(total.compute())", update, AWAIT_REPLACEMENT, READ_AGAIN]
    with ThreadPoolExecutor() as executor:
        run = executor.submit(project.run, [cell.replace("PATH", "'link.nc'") for cell in cells])
        wait_until((project.log_directory / "ready").exists, 300, run)
        write_input(project.directory / "data.nc", 2.0)
        (project.log_directory / "replaced").touch()
    assert run.result().texts[1] == "4.0\n"
    source = f"import recell; print(recell.load_checkpoint({project.name!r})['total'].compute())"
    assert "InputChangedError: Cannot read" in project.run_python("-c", source, exit_code=1).stderr


@pytest.mark.parametrize(
    ("path", "change"),
    [
        ("link.nc", "(xr.load_dataset('first/data.nc') * 3).to_netcdf('first/data.nc')"),
        ("latest/data.nc", "(xr.load_dataset('latest/data.nc') * 3).to_netcdf('latest/data.nc')"),
        ("link.nc", "os.remove('link.nc'); os.symlink('second/data.nc', 'link.nc')"),
        ("latest/data.nc", "!ln -sfn second latest"),
    ],
    ids=["target", "linked directory", "file link", "directory link"],
)
def test_lazy_value_reads_a_file_that_the_notebook_changed_behind_a_link(tmp_path, path, change):
    project = Project(tmp_path)
    for name, value in (("first", 1.0), ("second", 3.0)):
        (project.directory / name).mkdir()
        write_input(project.directory / name / "data.nc", value)
    (project.directory / "link.nc").symlink_to("first/data.nc")
    (project.directory / "latest").symlink_to("first")
    project.run([IMPORTS, *(cell.replace("PATH", repr(path)) for cell in (READ_AGAIN, change, OPEN))])
    assert load_total(project).stdout == "12.0\n"
