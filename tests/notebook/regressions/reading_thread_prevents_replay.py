"""A thread that only reads a dictionary makes a restarted kernel raise ReplayError after an edit.

Promise: the kernel behaves as ipykernel does (docs/jupyter.md).
Trigger: one cell creates a constant dictionary and a connection. A daemon thread reads the dictionary once, and the
edited cell uses the connection. A Path or a list has the same effect. In the control, the thread reads no global.
Cause: `thread_globals._find_conflicts` refuses every written name of a non-atomic type, even with an equal value.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import sqlite3, threading, time",
    "config = {'interval': 0.5}\nconnection = sqlite3.connect(':memory:')",
    f"""def poll_status():
    interval = {"0.5" if IS_CONTROL else "config['interval']"}
    while True: time.sleep(interval)
threading.Thread(target=poll_status, daemon=True).start()""",
    "print(connection.execute('select THRESHOLD').fetchone())",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "12")
    site.write_notebook(original)
    if site.run_notebook()[0] != "(1,)":
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    kernel = site.start_kernel()
    kernel.execute_cells(edited[:3])
    reply = kernel.execute_cell(edited[3], "cell-4")
    return "(2,)", reply.output + reply.error


run_in(JupyterSite, get_results)
