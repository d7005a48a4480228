"""A dataset that only a local module holds is closed, and then gives the values of the file that replaced its own.

Promise: BRIEF-3; a first run gives plain Python's result. The parent of 670eb21a passes, and e14c2808 fails.
Trigger: a cell passes an open dataset to a module with over 200,000 containers, rebinds its own variable, and
replaces the file. The control's module has a small table.
Cause: `ReleasedDatasets.close_files` suppresses the LimitExceededError of its search through modules, and closes
the managers that the search had not reached. xarray reopens the path.
"""

from harness import IS_CONTROL, run_scenario

SOURCES = [
    "import os, xarray as xr, registry\nxr.Dataset({'t': ('x', [1, 2, 3])}).to_netcdf('a.nc')",
    "dataset = xr.open_dataset('a.nc')",
    """registry.add_dataset(dataset)
dataset = None
os.remove('a.nc')
xr.Dataset({'t': ('x', [7, 8, 9])}).to_netcdf('a.nc')
print(registry.DATASETS[0].t.values)""",
]
MODULE = f"""DATASETS = []
TABLE = [[index] for index in range({10 if IS_CONTROL else 210_000})]
def add_dataset(dataset): DATASETS.append(dataset)
"""


def get_results(site):
    site.write_file("registry.py", MODULE)
    site.write_notebook(SOURCES)
    return "[1 2 3]", site.run_notebook()[0]


run_scenario(get_results)
