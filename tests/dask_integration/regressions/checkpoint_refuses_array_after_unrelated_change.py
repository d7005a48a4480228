"""Lazy values of a checkpoint raise InputChangedError for a file that has nothing to do with them.

Trigger: one cell computes with a CSV file, which later gains a row. Other cells apply a user function to a synthetic
array, to a netCDF variable whose blocks are all saved, and to a persisted dataframe.
Cause: every user function was refused if any file that any Dask cell read had changed.
With --opaque the function is no formula.
"""

# cases: default --opaque

import sys

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

INPUTS = """
pd.DataFrame({"value": [1, 2]}).to_csv("stations.csv", index=False)
xr.Dataset({"tas": ("time", np.arange(6.0))}).to_netcdf("tas.nc")
"""
BODY = "abs(block) * 2" if "--opaque" in sys.argv else "block * 2"
CELLS = [
    "import dask.dataframe as dd\ndef double(block):\n    return " + BODY,
    "synthetic = da.ones(6, chunks=3).map_blocks(double)",
    "field = xr.open_dataset('tas.nc', chunks=3).tas.data.map_blocks(double)\nmean = float(field.mean())",
    "stations = dd.read_csv('stations.csv').persist()\ncolumn = stations.value.map_partitions(double)",
]
READER = """
import recell
checkpoint = recell.load_checkpoint("analysis")
for name in ("synthetic", "field", "column"):
    try:
        print(float(checkpoint[name].max().compute()))
    except Exception as error:
        print(type(error).__name__)
"""


def run_scenario(project, is_control):
    project.write_inputs(INPUTS)
    if errors := project.run_notebook(CELLS):
        raise SetupError(errors)
    if not is_control:
        (project.directory / "stations.csv").write_text("value\n1\n2\n3\n")
    return ["2.0", "10.0", "4.0"], project.run_python("-c", READER).stdout.split()


run_in(DaskProject, run_scenario, IS_CONTROL)
