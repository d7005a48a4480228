"""A lazy variable from `load_checkpoint` reads data that changed after the commit, if the file server's clock is behind.

Symptom: the run opens a Zarr store without reading its chunks. The store is then updated. The checkpoint's variable gives the new
  sum, with no error. With the right clock (--control) it raises an error that names the input.
Trigger: the server's clock is behind by more than the time from the commit to the change, here 2 minutes.
Cause: the file's change time, from the server's clock, was compared with the commit time as it was.
"""

# requires: mounts mfusepy

import time

from tests.support.network_file_system import mount_network_file_system
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

WRITE_STORE = (
    "import xarray as xr; xr.Dataset({'tas': ('time', [1.0] * 8)}).chunk(4).to_zarr('../server/tas.zarr')"
)
UPDATE_STORE = "import zarr; zarr.open('../server/tas.zarr', mode='r+')['tas'][:] = 2.0"
READ_SUM = "import recell; print(float(recell.load_checkpoint('analysis')['dataset'].tas.sum()))"


def check_lazy_value(workspace):
    workspace.cleanup.enter_context(
        mount_network_file_system(
            workspace.root / "server", workspace.directory / "shared", clock_offset=0 if IS_CONTROL else -120
        )
    )
    workspace.get_python_output("-c", WRITE_STORE)
    time.sleep(2)
    write_notebook(
        workspace.directory / "analysis.ipynb",
        ["import xarray as xr\ndataset = xr.open_zarr('shared/tas.zarr')"],
    )
    workspace.require_command("run", "analysis.ipynb")
    workspace.get_python_output("-c", UPDATE_STORE)
    result = workspace.run_python("-c", READ_SUM)
    actual = get_last_line(result)
    return (
        "8.0, or an error that names tas.zarr",
        actual,
        actual == "8.0" or bool(result.returncode and "tas.zarr" in actual),
    )


enter_mount_namespace()
run_in(Workspace, check_lazy_value)
