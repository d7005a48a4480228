"""A thread that runs during a replay gives another result than in a fresh run.

Promise: a replay is refused, or the variables of threads stay in place (docs/reruns.md#replays).
Trigger: the edited cell needs a restored connection beside a running thread. The thread reads the loop variable of the
connection's cell, and sees its earlier values. With `--assignment`, in a kernel, it assigns a global that the same cell
initialized, and the assignment is lost. With `--method`, it reads a global in a second method of its class, and raises
NameError. In the control, the edited cell does not use the connection.
Cause: `thread_globals._find_conflicts` compares only the final value of a written name, `_use_empty_namespace` then
resets that name, and `_find_live_closure` misses the globals of methods that are not on the thread's stack.
"""

import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

USES_KERNEL = "--assignment" in sys.argv
if USES_KERNEL:
    SETUP = "total = None\ntime.sleep(3)"
    THREAD = """def compute_total():
    global total
    time.sleep(1.5)
    total = 200
thread = threading.Thread(target=compute_total)"""
else:
    USES_METHOD = "--method" in sys.argv
    SETUP = "time.sleep(3)" if USES_METHOD else "for scale in (1, 2): time.sleep(1.5)"
    THREAD = f"""{"scale = 2" if USES_METHOD else ""}
class Summation(threading.Thread):
    def get_scale(self): return scale
    def run(self):
        self.total = 0
        for _ in range(100):
            self.total += {"self.get_scale()" if USES_METHOD else "scale"}
            time.sleep(0.02)
thread = Summation()"""
SOURCES = [
    "import sqlite3, threading, time",
    f"{SETUP}\nconnection = sqlite3.connect(':memory:')",
    f"{THREAD}\nthread.start()",
    "row = (THRESHOLD,)" if IS_CONTROL else "row = connection.execute('select THRESHOLD').fetchone()",
    f"thread.join()\nprint({'total' if USES_KERNEL else 'thread.total'})",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "12")
    site.write_notebook(original)
    if site.run_notebook()[0] != "200":
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    if not USES_KERNEL:
        return "200", site.run_notebook()[0]
    kernel = site.start_kernel()
    kernel.execute_cells(edited[:3])
    error = kernel.execute_cell(edited[3], "cell-4").error
    return "200", error or kernel.execute_cell(edited[4], "cell-5").output


run_in(JupyterSite, get_results)
