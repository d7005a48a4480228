"""Under `%autoreload 2`, a helper edit executes an expensive cell that uses no local module.

Trigger: the notebook starts with `%load_ext autoreload` and `%autoreload 2`. An expensive cell is edited, so
    it is the first cell that a run executes. Any later edit that changes the size of utils.py executes it
    again with "utils.py size or type".
Cause: the `stat` calls that the autoreload extension makes for utils.py are recorded as inputs of the first
    cell that a run executes, by relative and by absolute path. (Inferred: notebook/libraries/
    deferred_imports.py imports the restored `utils` there, and the extension's hook then sees a new module.)
Control: no autoreload cell.
Extra packages: xarray, netCDF4.
"""

from harness import WRITE_ARCHIVE, run_case


def create_cells(quantile, is_control):
    return [
        "pass" if is_control else "%load_ext autoreload\n%autoreload 2",
        "import time\nimport numpy as np, xarray as xr\nimport utils",
        'tas = xr.load_dataset("data/tas_2001.nc").tas',
        f"time.sleep(2)\nlimit = float(np.quantile(tas.values, {quantile}))",
        'print("RESULT", utils.get_title(), round(limit, 3))',
    ]


def run_scenario(project, is_control):
    author = project.create_site("author")
    author.run_plain(WRITE_ARCHIVE)
    module_path = author.directory / "utils.py"
    module_path.write_text('def get_title():\n    return "Limit"\n')
    author.run_notebook(create_cells(0.9, is_control)).check_success()
    author.run_notebook(create_cells(0.95, is_control)).check_success()
    module_path.write_text('def get_title():\n    return "Heat limit"\n')
    run = author.run_notebook().check_success()
    return "cell 4 restored", f"cell 4 {run.statuses[4]}"


run_case(run_scenario)
