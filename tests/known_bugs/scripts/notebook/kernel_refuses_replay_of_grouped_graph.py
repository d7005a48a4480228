"""The Jupyter kernel raises ReplayError if a Dask graph is saved together with an object that cannot be.

Trigger: a cell builds a graph whose keys differ in each execution. Its variable shares a list with a generator, which
does not reach the graph. A new kernel reads the generator. The fuzzer's seed 70129 (`--edits 10 --opaque`) is alike.
Cause: notebook/replay/isolation.py `_compare_copies` accepts other keys only if the replayed group can be dropped
for the saved one.
--control shares no list.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CELL = f"""
years = [1]
job = {{"total": dask.delayed(abs)(-1), "years": {"[1]" if IS_CONTROL else "years"}}}
items = (year for year in years)
"""
CELLS = ["import dask", CELL]
compare_with_reference(
    Run(CELLS, interface="kernel"), Run([*CELLS, "print(list(items))"], interface="kernel")
)
