"""A kernel that was once suspended never commits again after it restores a checkpoint with invalidated tasks.

Trigger: the kernel is suspended for 75 s, and `gc` ends its session. It resumes and commits normally. It then runs
`%recell restore` on a checkpoint of which a cell was invalidated. Every later commit fails and blames `gc`.
Cause: `Registration._has_expired` (client/registration.py) is never reset, so `_confirm_checkpoint` takes any new
cell's missing task entries for a loss.
Control: the kernel is not suspended.
"""

import json
import time

import psutil

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import recell\n@recell.task\ndef negate(number):\n    return -number",
    "x = negate.submit(1).result()",
]


def get_results(site):
    site.write_notebook(SOURCES, "colleague.ipynb")
    site.run_notebook("colleague.ipynb")
    site.run_process("recell", "invalidate", "batch", "--cell", "2").check_returncode()
    site.write_notebook(["threshold = 1"])
    kernel = site.start_kernel()
    kernel.execute_cells(["threshold = 1"])
    if not IS_CONTROL:
        # The process that Jupyter started is only the launcher.
        reply = kernel.execute_cell("", silent=True, user_expressions={"id": "__import__('os').getpid()"})
        process = psutil.Process(int(reply.content["user_expressions"]["id"]["data"]["text/plain"]))
        process.suspend()
        time.sleep(75)
        print(json.loads(site.run_process("recell", "gc", "--json").stdout))
        process.resume()
    for source in ["threshold = 2", "%recell restore batch", "threshold = 3", "threshold = 4"]:
        print(kernel.execute_cell(source).status_line)
        time.sleep(1.5)
    kernel.stop_kernel()
    return "4", site.evaluate_in_checkpoint("checkpoint['threshold']")


run_in(JupyterSite, get_results)
