"""With pandas 2, `frame.columns.values[0] = name` no longer reaches a frame with the same labels.

Needs pandas 2. Trigger: `anomaly = table - table.mean()` shares the array of its column labels with `table`. A later
cell renames a column through `columns.values`. A fresh run renames it in both frames. After an edit of the name, the
cell that prints the other frame's labels is restored with the previous name. The control assigns to `columns`.

Cause: `_reduce_index` in fingerprint/adapters/pandas.py marks an index's array as private and unaliased, so the two
frames are separate groups. In pandas 2 that array is shared and writable.
"""

# requires: pandas<3

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    expected, actual = [], []
    for name in ("rain", "snow"):
        cells = [
            "table = pd.DataFrame({'value': [1.0, 3.0]})\nanomaly = table - table.mean()",
            f"table.columns = [{name!r}]" if is_control else f"table.columns.values[0] = {name!r}",
            "print('RESULT', anomaly.columns.tolist())",
        ]
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


run_in(DaskProject, run_scenario, IS_CONTROL)
