"""In a colleague's copy, a literal path that the work also derived is checked at the wrong place.

Trigger: a CSV catalogue has the absolute path of the author's baseline file. A task opens that path, and its own
file by a relative path; for the author both are one file. After the copy was made, the author's file changes.
Cause: tracing/locations/path_literals.py `mark_dual_paths` finds literals only in files with _CONFIGURATION_SUFFIXES.
--control names the catalogue catalogue.txt.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CATALOGUE = "catalogue.txt" if IS_CONTROL else "catalogue.csv"
WRITE = """python -c "import xarray; xarray.Dataset(dict(tas={})).to_netcdf('alice/tas.nc')" """
CELL = f"""
@recell.task
def compute_anomaly(path):
    baseline_path = pd.read_csv({CATALOGUE!r}).path[0]
    return float(xr.load_dataset(path).tas - xr.load_dataset(baseline_path).tas)
print(compute_anomaly.submit("tas.nc").result())
"""
CELLS = ["import pandas as pd, recell, xarray as xr", CELL]
compare_with_reference(
    f"mkdir alice; {WRITE.format(10.0)}; printf 'path\\n%s\\n' $PWD/alice/tas.nc > alice/{CATALOGUE}",
    Run(CELLS, directory="alice"),
    f"cp -r alice bob; {WRITE.format(7.0)}",
    Run(CELLS, directory="bob"),
)
