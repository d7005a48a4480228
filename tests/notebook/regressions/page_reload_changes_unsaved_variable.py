"""A comm message that no handler receives makes earlier cells execute again after a threshold edit.

Trigger: the front end opens the comm `jupyter.widget.control`, as the widget manager does when a page loads. The
notebook has no widget, does not import ipywidgets, and has a variable that cannot be saved.
Cause: `RecellKernel._handle_comm` calls `IdleCode.add_callbacks` although the target is not registered, so no code ran.
Each variable that cannot be saved then counts as changed, and its later readers match no top-to-bottom run.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import sqlite3\nconnection = sqlite3.connect(':memory:')",
    "total = connection.execute('select 1 + 2').fetchone()[0]",
    "print(total > 1)",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:1])
    if not IS_CONTROL:
        content = {"comm_id": "control", "target_name": "jupyter.widget.control", "data": {}}
        kernel.client.shell_channel.send(message := kernel.client.session.msg("comm_open", content))
        kernel.wait_until_idle(message["header"]["msg_id"])
    kernel.execute_cells(SOURCES[1:], first_index=2)
    kernel.stop_kernel()
    site.write_notebook([*SOURCES[:-1], "print(total > 5)"])
    return ("False", ["restored", "restored", "executed"]), site.run_notebook()


run_in(JupyterSite, get_results)
