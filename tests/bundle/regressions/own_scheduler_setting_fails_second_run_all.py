"""A second Run All executes a cell that selects Dask's scheduler, so it fails for a partner without the inputs.

Trigger: a cell calls `dask.config.set(scheduler="threads")` and computes from a file. Nothing is edited.
Cause: `dask.config.set` reads the previous value, so the cell depends on the option that it changes itself.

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
    sources = ["import dask", f"{setting}\n{COMPUTATION}", "print(total)"]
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
