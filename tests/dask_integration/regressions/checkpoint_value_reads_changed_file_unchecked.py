"""A lazy value from `load_checkpoint` silently gives 8 for 4 after its input has changed.

Promise: such a value gives its recorded values, or an error that names the input.
Triggers, all plain use, and their causes:
  default: the value reads `current/tas.npy`, and the link `current` is switched from `v1` to `v2`. The run
    also read `v2/tas.npy` by that name. `RecordedFiles.find_version` takes the version of the present real
    path for that of the link, so the link's age is never checked.
  --class-attribute: the value is an attribute of a notebook's class. `_bind_lazy_values` skips classes.
  --virtual: `xr.open_dataset(chunks={})` of an HDF5 virtual dataset, whose source file is replaced. Only
    the opened file is checked, and such a graph is not traced.
  --external-link: the same for an h5py handle whose dataset is an external link.
  --pyarrow: a `pyarrow.dataset`, which is saved as its paths and never bound.
Control: the input does not change.
"""

# cases: default --class-attribute --virtual --external-link --pyarrow
# requires: xarray zarr h5py netCDF4 pyarrow

from tests.support.scenarios.bundle_exchange import get_case
from tests.support.scenarios.checkpoint_values import CheckpointProject, judge_outcome
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

WRITE_INPUTS = """
import os, h5py, numpy as np, pandas as pd
for version in (1, 2):
    os.mkdir(f'v{version}')
    values = np.full(4, float(version))
    np.save(f'v{version}/tas.npy', values)
    pd.DataFrame({'tas': values}).to_parquet(f'v{version}/tas.parquet')
    with h5py.File(f'v{version}/tas.h5', 'w') as file:
        file['tas'] = values
os.symlink('v1', 'current')
with h5py.File('v1/virtual.h5', 'w') as file:
    layout = h5py.VirtualLayout((4,), float)
    layout[:] = h5py.VirtualSource('tas.h5', 'tas', (4,))
    file.create_virtual_dataset('tas', layout)
with h5py.File('v1/external.h5', 'w') as file:
    file['tas'] = h5py.ExternalLink('tas.h5', 'tas')
"""
# The cell, the reader's expression, and the file of `v1` that is replaced.
CASES = {
    "default": (
        "print(np.load('v2/tas.npy'))\nvalue = dask.delayed(np.load)('current/tas.npy')",
        "value.compute().sum()",
        "",
    ),
    "--class-attribute": (
        "class value:\n    tas = dask.delayed(np.load)('v1/tas.npy')",
        "value.tas.compute().sum()",
        "tas.npy",
    ),
    "--virtual": ("value = xr.open_dataset('v1/virtual.h5', chunks={}).tas", "value.sum()", "tas.h5"),
    "--external-link": (
        "import h5py\nvalue = h5py.File('v1/external.h5')",
        "value['tas'][:].sum()",
        "tas.h5",
    ),
    "--pyarrow": (
        "import pyarrow.dataset\nvalue = pyarrow.dataset.dataset('v1/tas.parquet')",
        "value.to_table().to_pandas().tas.sum()",
        "tas.parquet",
    ),
}


def run_scenario(project):
    cell, expression, name = get_case(CASES)
    directory = project.directory
    project.get_python_output("-c", WRITE_INPUTS)
    project.commit_notebook([cell])
    if name and not IS_CONTROL:
        (directory / "v2" / name).replace(directory / "v1" / name)
    elif not IS_CONTROL:
        (directory / "current").unlink()
        (directory / "current").symlink_to("v2")
    [outcome] = project.run_reader(
        "def compute_sum():\n    value = recell.load_checkpoint('analysis')['value']\n"
        f"    return {expression}\n"
        "print_outcome(compute_sum)"
    )
    return judge_outcome(outcome, 4.0, name or "current", IS_CONTROL)


run_in(CheckpointProject, run_scenario)
