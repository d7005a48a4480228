"""A restored dataset reads the same version of a replaced file as its saved original."""

import pytest
import xarray as xr

from tests.support.notebooks import Project

IMPORTS = "import os, shutil, subprocess, xarray as xr"
OPEN = "data = xr.open_dataset('data/a.nc')"
PRINT = "print(int(data.t.sum()))"
REPLACEMENTS = {
    "remove": "os.remove('data/a.nc')\n(data * 2).to_netcdf('data/a.nc')",
    "replace": "os.replace('b.nc', 'data/a.nc')",
    "rename directory": "os.rename('data', 'old')",
    "remove tree": "shutil.rmtree('data')",
    "subprocess": "subprocess.run(['mv', 'b.nc', 'data/a.nc'])",
    "shell": "!mv b.nc data/a.nc",
}


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    (project.directory / "data").mkdir()
    xr.Dataset({"t": ("x", [1, 2])}).to_netcdf(project.directory / "data/a.nc")
    xr.Dataset({"t": ("x", [10, 20])}).to_netcdf(project.directory / "b.nc")
    return project


@pytest.mark.parametrize("replacement", REPLACEMENTS)
def test_restored_dataset_keeps_its_unlinked_file(project, replacement):
    project.run([IMPORTS, OPEN])
    result = project.run([IMPORTS, OPEN, f"{REPLACEMENTS[replacement]}\n{PRINT}"])
    assert 2 not in result.executed
    assert result.texts[-1] == "3\n"


def test_restored_closed_dataset_opens_the_new_file(project):
    cells = [IMPORTS, OPEN, "data.close()"]
    project.run(cells)
    result = project.run([*cells, f"{REPLACEMENTS['replace']}\n{PRINT}"])
    assert 2 not in result.executed
    assert result.texts[-1] == "30\n"
