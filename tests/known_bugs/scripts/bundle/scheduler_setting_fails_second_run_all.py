"""A second Run All executes a Dask cell above one that selects the scheduler, so it fails without the inputs.

Trigger: a cell computes from a file, and the next calls `dask.config.set(scheduler="threads")`. Nothing is edited.
Cause: the computation's scheduler does differ in the second Run All.
Control: no cell selects a scheduler.
"""

from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.sites import NotebookKernel, Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

COMPUTATION = "total = dask.delayed(int)(open('level.txt').read()).compute()"


def run_scenario(workspace, is_control):
    author, partner = (
        workspace.start_site(name, store_count=1, worker_count=1) for name in ("author", "partner")
    )
    setting = "pass" if is_control else "dask.config.set(scheduler='threads');"
    sources = ["import dask", COMPUTATION, setting, "print(total)"]
    write_file(author.directory / "level.txt", "5")
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    with NotebookKernel(partner, partner.directory / "heat.ipynb", "partner/heat") as kernel:
        indexes = range(1, len(sources) + 1)
        expected = list(map(kernel.run_cell, indexes))
        try:
            actual = list(map(kernel.run_cell, indexes))
        except SetupError as error:
            actual = str(error)
    return expected, actual, expected == actual


run_in(Sites, run_scenario, IS_CONTROL)
