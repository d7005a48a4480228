"""A new row for another model in an intake-esm catalog executes every later cell that uses xarray.

Trigger: cell 2 searches the site's catalog and keeps a list of paths. The catalog gains a row that the search
    does not select, so the list is equal. Cell 4, which is expensive and uses only xarray on an array in
    memory, executes with "state of polars changed". No cell names polars.
Cause: once intake_esm is imported, notebook/libraries/tracker.py `find_reachable_packages` reaches
    intake-esm and polars from xarray, so `CellLibraries.capture_lineages` makes each xarray cell depend on
    the lineage of polars.
Control: the same catalog is read with polars itself.
"""

# requires: intake-esm polars

from tests.support.scenarios.climate_data import WRITE_ARCHIVE, WRITE_CATALOG
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

READ_WITH_INTAKE = 'intake.open_esm_datastore("data/catalog.json").search(source_id="MODEL-A").df'
READ_WITH_POLARS = 'polars.read_csv("data/catalog.csv").filter(source_id="MODEL-A")'


def run_scenario(project, is_control):
    cells = [
        f"import time\nimport {'polars' if is_control else 'intake'}, xarray as xr",
        f'paths = sorted({READ_WITH_POLARS if is_control else READ_WITH_INTAKE}["path"])',
        "tas = xr.open_mfdataset(paths).tas.compute()",
        'time.sleep(2)\nspread = tas.max("time") - tas.min("time")',
        'print("RESULT", round(float(spread.mean()), 4))',
    ]
    author = project.create_site("author")
    author.run_plain(WRITE_ARCHIVE, WRITE_CATALOG)
    first_run = author.run_notebook(cells).check_success()
    with open(author.directory / "data" / "catalog.csv", "a") as file:
        file.write("MODEL-Z,day,pr,2001,data/pr_2001.nc\n")
    run = author.run_notebook()
    return (first_run.results, "cell 4 restored"), (run.results, f"cell 4 {run.statuses.get(4)}")


run_in(Sites, run_scenario, IS_CONTROL)
