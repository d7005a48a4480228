"""With pandas 2, masking a restored column no longer changes its frame.

Needs pandas 2. Trigger: one cell takes `rain = table['rain']` from an integer column. A later cell runs
`rain[rain > limit] = np.nan`. A fresh run updates `table`. After an edit of the limit, the first cell is restored, and
the mean of `table` includes the masked values. `replace(..., inplace=True)` is affected too, and
`table['rain'].attrs['units'] = 'mm'` is lost by a restore. The control has a float column, which needs no new array.

Cause: fingerprint/adapters/pandas.py drops `_item_cache` and `_cacher` as caches. Without copy-on-write they are
state: `table['rain']` is one object, which writes itself back to the frame when its array is replaced.
"""

# requires: pandas<3

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    expected, actual = [], []
    for limit in (1000, 500):
        cells = [
            f"table = pd.DataFrame({{'rain': [1, 3, {9999.0 if is_control else 9999}]}})\nrain = table['rain']",
            f"rain[rain > {limit}] = np.nan",
            "print('RESULT', table.mean().tolist())",
        ]
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


run_in(DaskProject, run_scenario, IS_CONTROL)
