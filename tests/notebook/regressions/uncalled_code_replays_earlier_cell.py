"""A threshold edit runs an earlier cell, or fails, for a connection that the edited cell never reads.

Promise: the kernel behaves as ipykernel does (docs/jupyter.md).
Trigger: the edited cell defines a class, and a method that it does not call names a restored connection. `recell run`
replays the connection's cell. With `--kernel`, that cell writes a file and then submits tasks, so its replay is refused
and the edited cell raises ReplayError. In the control, the method does not name the connection.
Cause: `CellExecution` loads all names from `predict_nested_reads`, whatever the replay costs and even if it fails.
"""

# cases: default --kernel

import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

USES_KERNEL = "--kernel" in sys.argv
SOURCES = [
    "import pathlib, sqlite3, time, recell\n@recell.task\ndef square_value(value): return value * value",
    "pathlib.Path('plan.txt').write_text('squares')\n" * USES_KERNEL
    + "time.sleep(11)\nvalues = square_value.map([1, 2, 3]).result()\nconnection = sqlite3.connect(':memory:')",
    f"""class Report:
    def count_values(self): return sum(value > THRESHOLD for value in values)
    def save_rows(self): {"pass" if IS_CONTROL else "connection.commit()"}
print(Report().count_values())""",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    if site.run_notebook()[0] != "2":
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    if not USES_KERNEL:
        return ("1", ["restored", "restored", "executed"]), site.run_notebook()
    kernel = site.start_kernel()
    kernel.execute_cells(edited[:2])
    reply = kernel.execute_cell(edited[2], "cell-3")
    return "1", reply.output + reply.error


run_in(JupyterSite, get_results)
