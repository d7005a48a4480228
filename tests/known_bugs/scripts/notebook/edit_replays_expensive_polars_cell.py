"""An edit below an expensive cell runs that cell again, because both use polars.

Trigger: cell 2 takes 5 s and leaves only a list. The threshold in cell 3 is edited.
Cause: polars is unlisted and native, so notebook/replay/lineage.py `classify_usage` puts every user into its lineage.
--control uses pandas.
"""

# requires: polars

from tests.support.scenarios.reference import check_cell_is_restored
from tests.support.scenarios.script import IS_CONTROL

READER = "print((tables.Series(totals) > {}).sum())"
CELLS = [
    f"import time, {'pandas' if IS_CONTROL else 'polars'} as tables",
    "totals = tables.Series([10, 20, 30, 40]).to_list()\ntime.sleep(5)",
    READER.format(15),
]
check_cell_is_restored(CELLS, READER.format(25), 2)
