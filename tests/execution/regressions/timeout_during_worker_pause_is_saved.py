"""A cell that catches the timeout of its own task is saved, so a paused worker changes the answer for good.

Trigger: a cell collects `ref.result(timeout=5)` and skips the tasks that time out. The worker is paused meanwhile. The
tasks finish once it resumes, and the cell is saved with an empty list. Every later run restores that list. The control
does not pause the worker.
Cause: client/results.py counts an expired wait in `poll_count`, but only notebook/jupyter/early_reads.py reads that
count, and only for the Refs of earlier cells. `refs._require_done` does not mark the cell as volatile.
"""

import os
import signal
import time

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import recell\n@recell.task\ndef get_square(number):\n    return number * number\nget_square.submit(0).result();",
    """squares = []
for ref in get_square.map([2, 3]):
    try:
        squares.append(ref.result(timeout=5))
    except TimeoutError:
        pass""",
    "print(squares)",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:1])
    (pid_path,) = (site.root / "home/cluster/run").glob("worker-*.pid")
    worker_id = int(pid_path.read_text().split()[0])
    if not IS_CONTROL:
        os.kill(worker_id, signal.SIGSTOP)
    kernel.execute_cells(SOURCES[1:2], 2)
    os.kill(worker_id, signal.SIGCONT)
    kernel.execute_cells(["ref.result()"], 4)
    time.sleep(2)
    kernel.stop_kernel()
    output, statuses = site.run_notebook()
    print(statuses)
    return "[4, 9]", output


run_in(JupyterSite, get_results)
