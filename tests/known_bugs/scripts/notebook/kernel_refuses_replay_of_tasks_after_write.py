"""The Jupyter kernel raises ReplayError for a cell that creates a file and then submits tasks.

Trigger: a cell writes a chunked dataset from a file to a temporary NetCDF file, and leaves a value that cannot
be saved. A new kernel reads that value. The fuzzer's seed 101009 (`--edits 2`) is alike.
Cause: a replay keeps its files staged, but tasks can open only real files. tracing/seccomp/handler.py
`_handle_note` stops staging at their submission, which `Recorder.check_unstaging` denies.
--control computes the array before it creates the file.
"""

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CELL = f"""
source = field{".compute()" if IS_CONTROL else ""}
with tempfile.TemporaryDirectory() as directory:
    source.drop_encoding().to_netcdf(directory + "/t.nc")
    print(xr.load_dataarray(directory + "/t.nc").values)
items = (year for year in [1])
"""
CELLS = ["import tempfile, xarray as xr", "field = xr.open_dataset('input.nc', chunks=2).t", CELL]
compare_with_reference(
    f"""{sys.executable} -c 'import xarray; xarray.DataArray([1, 2, 3, 4], name="t").to_netcdf("input.nc")'""",
    Run(CELLS, interface="kernel"),
    Run([*CELLS, "print(list(items))"], interface="kernel"),
)
