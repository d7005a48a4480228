"""After a threshold edit, `recell run` executes every cell of a notebook that was saved in Jupyter.

Promise: the kernel shares results with `recell run` ().
Trigger: the first cell has `%load_ext autoreload`. With `--kernel`, the clients are exchanged: the kernel reports that
cell 1 cannot be replayed, and saves no later cell. The control loads no extension.
Cause: `read_shell_settings` describes all loaded extensions as one value, and only the kernel has loaded `storemagic`.
The replay of cell 1 therefore changes the interpreter differently, and every cell reads that state.
"""

# cases: --kernel

import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError, require_within
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "%load_ext autoreload\n%autoreload 2\n" * (not IS_CONTROL) + "import time",
    "time.sleep(1.5)\nvalues = [1, 4, 9]",
    "print(sum(value > THRESHOLD for value in values))",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if "--kernel" in sys.argv:
        if site.run_notebook()[0] != "2":
            raise SetupError("the first run failed")
        site.write_notebook(edited)
        reply = site.start_kernel().execute_cells(edited)
        print(reply.status_line)
        return ("1", False), (reply.output, "runs every time" in reply.status_line)
    kernel = site.start_kernel()
    kernel.execute_cells(original)
    require_within(lambda: site.evaluate_in_checkpoint("checkpoint['values']") == "[1, 4, 9]", site.timeout)
    kernel.stop_kernel()
    site.write_notebook(edited)
    output, statuses = site.run_notebook()
    return ("1", ["restored", "executed"]), (output, statuses[1:])


run_in(JupyterSite, get_results)
