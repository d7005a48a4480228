"""After an edit of the import cell and `%recell update`, no cell that executes is saved until the kernel restarts.

The next threshold edit executes the earlier cells again, in the kernel and under `recell run`.
Trigger: a local module calls `logging.basicConfig` or registers an xarray accessor. The user adds an import to the cell
that imports it. The module is unchanged, and the edited cell still imports it. The control restarts the kernel.
Cause: `StaleModules.list_volatile_reasons` accepts only the exact record of the discarded importer.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = ["import helpers", "total = sum(range(10))", "print(total > 1)"]


def get_results(site):
    site.write_file("helpers.py", "import logging\nlogging.basicConfig(level='INFO')\n")
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES)
    sources = ["import helpers, json", "total = sum(range(20))", SOURCES[-1]]
    site.write_notebook(sources)
    if IS_CONTROL:
        kernel.stop_kernel()
        kernel = site.start_kernel()
    print(kernel.execute_cells(["%recell update"], first_index=0).output)
    kernel.stop_kernel()
    site.write_notebook([*sources[:-1], "print(total > 500)"])
    return ("False", ["restored", "restored", "executed"]), site.run_notebook()


run_in(JupyterSite, get_results)
