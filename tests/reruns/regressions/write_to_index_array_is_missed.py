"""A write to the array behind a pandas index or an xarray coordinate is missed.

Trigger: `lon` shares memory with the index of `field`. An edit adds `lon[lon > 180] -= 360`, which in a fresh run
changes the index too. recell restores the cell that reads `field`, with the old longitudes. The index is that of
`pd.Series(values, index=lon)`. With --xarray, which needs pandas 2, `lon` is `field.lon.values`. The control runs only
the edited notebook.

Cause: `_reduce_index` in fingerprint/adapters/pandas.py marks an index's array as private and unaliased, so `lon` and
`field` are separate groups, and are restored with separate memory.
"""

import sys

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    if "--xarray" in sys.argv:
        setup = "field = xr.DataArray([1, 2, 3], coords={'lon': [0.0, 90.0, 270.0]})\nlon = field.lon.values"
        labels = "field.lon.values"
    else:
        setup, labels = (
            "lon = np.array([0.0, 90.0, 270.0])\nfield = pd.Series([1, 2, 3], index=lon)",
            "field.index",
        )
    expected, actual = [], []
    for edit in ("pass", "lon[lon > 180] -= 360")[is_control:]:
        cells = [setup, edit, f"print('RESULT', {labels}.tolist())"]
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


run_in(DaskProject, run_scenario, IS_CONTROL)
