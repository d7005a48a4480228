"""A task hangs if an installed module started a thread pool while the fork server imported it.

Trigger: a module in a site-packages directory creates `multiprocessing.pool.ThreadPool` at import. Another starts
a queue consumer, and a task imports it indirectly and by a computed name.
Cause: execution/child/fork_server.py `_fork_child` repairs only `ThreadPoolExecutor` after the fork.
Control: the module uses `ThreadPoolExecutor`.
"""

import site
import sys
import venv

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

POOL_IMPORT = (
    "from concurrent.futures import ThreadPoolExecutor as Pool"
    if IS_CONTROL
    else "from multiprocessing.pool import ThreadPool as Pool"
)
QUEUED_LIBRARY = """
import queue, threading

requests, responses = queue.Queue(), queue.Queue()

def serve_requests():
    while True:
        responses.put(-requests.get())

def negate(value):
    requests.put(value)
    return responses.get()

threading.Thread(target=serve_requests, daemon=True).start()
"""
SCRIPT = """
import time
import recell, pooled_library

@recell.task
def sum_magnitudes(values):
    return sum(pooled_library.pool.map(abs, values))

@recell.task
def negate(value):
    return __import__("wrapper_" + "library").negate(value)

results = []
for index in range(3):
    results += sum_magnitudes.map([[-index, -offset] for offset in range(2)]).result()
    time.sleep(1)
print(results)
"""
if not IS_CONTROL:
    SCRIPT += "assert [negate.submit(value).result() for value in range(4)] == [0, -1, -2, -3]\n"


def run_scenario(workspace):
    """The module is installed in a new virtual environment that also has this one's packages."""
    prefix = workspace.root / "venv"
    venv.create(prefix, symlinks=True)
    [packages] = prefix.glob("lib/python*/site-packages")
    lines = (f"import site; site.addsitedir({path!r})\n" for path in site.getsitepackages([sys.prefix]))
    (packages / "parent.pth").write_text("".join(lines))
    (packages / "pooled_library.py").write_text(f"{POOL_IMPORT}\npool = Pool(2)\n")
    (packages / "queued_library.py").write_text(QUEUED_LIBRARY)
    (packages / "wrapper_library.py").write_text("from queued_library import negate\n")
    workspace.write_file("client.py", SCRIPT)
    outcome = workspace.run_process(prefix / "bin/python", "client.py", timeout=90)
    return "[0, 1, 1, 2, 2, 3]", outcome.get_summary()


run_in(LoadWorkspace, run_scenario)
