"""A replay beside a thread silently computes its value from an environment variable that a later cell set.

Commit e14c2808 passes, and the parent of f821638c raises ReplayError.
Trigger: a restored cell reads a session variable through a library (COLUMNS, a proxy), a later cell changes it, and
a thread runs during the replay. The control starts no thread.
Cause: `find_unused_settings` takes a variable without an observation as unused, but a library's read of a session
variable (`is_session_variable`) is not recorded.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import os, shutil, threading, time\nos.environ['COLUMNS'] = '50'",
    "time.sleep(1.1)\nwidths = (width for width in [shutil.get_terminal_size().columns])",
    "os.environ['COLUMNS'] = '70'",
    "pass" if IS_CONTROL else "threading.Thread(target=lambda: time.sleep(600), daemon=True).start()",
    "print(next(widths))",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:3])
    kernel.stop_kernel()
    kernel = site.start_kernel()
    if "restored" not in (status_line := kernel.execute_cells(SOURCES[:2]).status_line):
        raise SetupError(f"cell 2 was not restored: {status_line}")
    kernel.execute_cells(SOURCES[2:4], 3)
    reply = kernel.execute_cell(SOURCES[4], "cell-5")
    expected = "50, or ReplayError"
    return (
        expected,
        expected if reply.output == "50" or "ReplayError" in reply.error else reply.output + reply.error,
    )


run_in(JupyterSite, get_results)
