"""After a package's upgrade, a cell that reads its data file in native code is restored with the old data.

Symptom: `netCDF4.Dataset(path)`, `h5py.File(path)`, `pd.read_parquet(path)` and `!cat {path}` print the values
of version 1.0 after 1.1 was installed, with exit status 0 and no notice. `pd.read_csv` and `np.load` rerun.

Trigger: one cell gets the path of a file that an installed package ships, such as a land mask or a grid
description, and a later cell opens it in native code or a program. The path is equal after the upgrade.
--control reads the same values through Python's `open`.

Cause (read from the code; the control confirms the dependence on the reader): the policy ignores system calls
below the library directories, and `_record_open` (tracing/hooks/library_data.py) replaces them only for the
audit event "open", which native code and subprocesses do not raise.
"""

import shutil

import pandas as pd
import xarray as xr

from tests.support.scenarios.environment_changes import install_distribution
from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

NATIVE_READS = [
    'print("netCDF4", float(netCDF4.Dataset(f"{directory}/mask.nc")["fraction"][...]))',
    'print("h5py", h5py.File(f"{directory}/mask.nc")["fraction"][()])',
    'print("parquet", pd.read_parquet(f"{directory}/mask.parquet").fraction[0])',
    "!tail -1 {directory}/mask.csv",
]
PYTHON_READS = ['print("csv", pd.read_csv(f"{directory}/mask.csv").fraction[0])']
CELLS = [
    "import h5py, landmask, netCDF4, pandas as pd",
    "directory = landmask.get_data_directory()",
    *(PYTHON_READS if IS_CONTROL else NATIVE_READS),
]
PACKAGE_SOURCE = """
    import os

    def get_data_directory():
        return os.path.join(os.path.dirname(__file__), "landmask_data")
"""


def install_version(version, fraction):
    def write_files(site):
        library_directory = site.root / "site-packages"
        install_distribution(library_directory, "landmask", version, PACKAGE_SOURCE)
        shutil.rmtree(data_directory := library_directory / "landmask_data", ignore_errors=True)
        data_directory.mkdir()
        xr.Dataset({"fraction": fraction}).to_netcdf(data_directory / "mask.nc")
        table = pd.DataFrame({"fraction": [fraction]})
        table.to_parquet(data_directory / "mask.parquet")
        table.to_csv(data_directory / "mask.csv", index=False)
        with open(library_directory / f"landmask-{version}.dist-info/RECORD", "a") as record:
            record.writelines(f"landmask_data/{path.name},,\n" for path in data_directory.iterdir())

    return write_files


compare_with_reference(install_version("1.0", 0.25), Run(CELLS), install_version("1.1", 0.75), Run(CELLS))
