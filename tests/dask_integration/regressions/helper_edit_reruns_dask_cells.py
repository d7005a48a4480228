"""Editing a plot helper executes every cell that passed another function of its module to a Dask array.

Trigger: `apply_ufunc(utils.smooth, ..., dask="parallelized")` or `map_blocks(utils.smooth)`, then an edit of
    `utils.format_title`. The cell executes with "module utils changed". Its tasks are reused, but all of
    its work in the kernel is repeated. With --partner the inputs are absent, so the run fails.
Cause: Dask's `tokenize` pickles and unpickles the function. notebook/interpreter_state.py `handle_unpickling`
    reports that to `record_dynamic_import`, so the cell depends on the source of all of `utils`.
Control: the same call on data in memory.
"""

# cases: --partner

import shutil
import sys

from tests.support.scenarios.climate_data import WRITE_ARCHIVE
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

UTILS_SOURCE = """import numpy as np


def smooth(block):
    return (block + np.roll(block, 1, axis=-1)) / 2


def format_title(text):
    return "PREFIX " + text
"""


def run_scenario(project, is_control):
    cells = [
        "import time\nimport xarray as xr\nimport utils",
        f"""
        tas = xr.open_mfdataset("data/*.nc").tas{".load()" if is_control else ""}
        smoothed = xr.apply_ufunc(utils.smooth, tas, dask="parallelized", output_dtypes=[float]).compute()
        time.sleep(2)
        """,
        'print("RESULT", utils.format_title(str(int((smoothed > 295).sum()))))',
    ]
    site = author = project.create_site("author")
    author.run_plain(WRITE_ARCHIVE)
    edited_source = UTILS_SOURCE.replace("PREFIX", "Hot days:")
    (author.directory / "utils.py").write_text(edited_source)
    expected = author.run_plain(*cells)
    (author.directory / "utils.py").write_text(UTILS_SOURCE)
    author.run_notebook(cells).check_success()
    if "--partner" in sys.argv:
        site = project.create_site("partner")
        project.transfer_bundle(author, site)
        shutil.rmtree(author.directory / "data")
    (site.directory / "utils.py").write_text(edited_source)
    run = site.run_notebook()
    return (expected, "cell 2 restored"), (run.results, f"cell 2 {run.statuses.get(2)}")


run_in(Sites, run_scenario, IS_CONTROL)
