"""A partner cannot edit the threshold of a notebook that opened an intake-esm catalog.

Trigger: cell 2 searches a catalog, and cell 4 computes an array in memory. The author exports with
    `--editable-from 5` (or with no option: --default-export). The partner edits the threshold in cell 5.
    The run goes back to cell 2 and fails, although cells 5 and 6 read no file and use only xarray.
Cause: once intake_esm is imported, notebook/libraries/tracker.py `find_reachable_packages` reaches
    intake-esm and polars from xarray, so loading any xarray value replays the catalog cell.
    bundle/selection.py `_select_editable_inputs` does not include the inputs of replayed cells.
    With --chunked, a further cell uses Dask, which reaches intake through its patch of PyYAML.
Control: the same catalog is read with pandas.
"""

# cases: default --default-export --chunked
# requires: intake-esm polars

import shutil
import sys

from tests.support.scenarios.climate_data import WRITE_ARCHIVE, WRITE_CATALOG
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

READ_WITH_INTAKE = 'rows = intake.open_esm_datastore("data/catalog.json").search(source_id="MODEL-A").df'
READ_WITH_PANDAS = 'rows = pd.read_csv("data/catalog.csv").query("source_id == \'MODEL-A\'")'


def create_cells(threshold, is_control):
    return [
        "import intake, pandas as pd, xarray as xr",
        READ_WITH_PANDAS if is_control else READ_WITH_INTAKE,
        "tas = xr.open_mfdataset(sorted(rows.path)).tas",
        'anomaly = (tas - tas.mean("time")).compute()',
        f"threshold = {threshold}",
        'print("RESULT", int((anomaly > threshold).sum()))',
        *['print("RESULT", int((anomaly.chunk(time=99) > threshold).sum()))'] * ("--chunked" in sys.argv),
    ]


def run_scenario(project, is_control):
    author, partner = project.create_site("author"), project.create_site("partner")
    author.run_plain(WRITE_ARCHIVE, WRITE_CATALOG)
    expected = author.run_plain(*create_cells(6, is_control))
    author.run_notebook(create_cells(5, is_control)).check_success()
    project.transfer_bundle(
        author, partner, *([] if "--default-export" in sys.argv else ["--editable-from", "5"])
    )
    shutil.rmtree(author.directory / "data")
    return expected, partner.run_notebook(create_cells(6, is_control)).results


run_in(Sites, run_scenario, IS_CONTROL)
