"""Overwriting the file of a deleted dataset raises PermissionError if the notebook imports any local module.

Promise: a run gives the results of a fresh run (docs/reruns.md#what-reruns-and-why). It did before 1acff789.
Trigger: `import helpers`, even of an empty module, and `del dataset` before `to_netcdf`. The control omits the import.
Cause: `ReleasedDatasets._iterate_managers` searches a local module's whole dictionary, including `__builtins__`, which
leads to the shell. The search then ends without closing the released file.
"""

import sys

from harness import IS_CONTROL, run_scenario

WRITE = "xarray.Dataset({'t': ('i', [1, 2])}).to_netcdf('a.nc')"
SOURCES = [
    "import xarray" if IS_CONTROL else "import xarray, helpers",
    "dataset = xarray.open_dataset('a.nc')",
    f"total = int(dataset.t.sum())\ndel dataset\n{WRITE}\nprint(total)",
]


def get_results(site):
    site.run_command(sys.executable, "-c", f"import xarray; {WRITE}").check_returncode()
    site.write_file("helpers.py", "")
    site.write_notebook(SOURCES)
    return "3", site.run_notebook()[0]


run_scenario(get_results)
