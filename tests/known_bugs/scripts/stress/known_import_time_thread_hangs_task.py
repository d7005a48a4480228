"""A task hangs if an installed module started a thread pool while the fork server imported it.

Trigger: a module in a site-packages directory creates `multiprocessing.pool.ThreadPool` at import.
Cause: execution/child/fork_server.py `_fork_child` repairs only `ThreadPoolExecutor` after the fork.
Control: the module uses `ThreadPoolExecutor`.
"""

import site
import sys
import venv

from harness import IS_CONTROL, run_case

POOL_IMPORT = (
    "from concurrent.futures import ThreadPoolExecutor as Pool"
    if IS_CONTROL
    else "from multiprocessing.pool import ThreadPool as Pool"
)
SCRIPT = """
import time
import recell, pooled_library

@recell.task
def sum_magnitudes(values):
    return sum(pooled_library.pool.map(abs, values))

results = []
for index in range(3):
    results += sum_magnitudes.map([[-index, -offset] for offset in range(2)]).result()
    time.sleep(1)
print(results)
"""


def run_scenario(workspace):
    """The module is installed in a new virtual environment that also has this one's packages."""
    prefix = workspace.root / "venv"
    venv.create(prefix, symlinks=True)
    [packages] = prefix.glob("lib/python*/site-packages")
    (packages / "parent.pth").write_text("\n".join(site.getsitepackages([sys.prefix])))
    (packages / "pooled_library.py").write_text(f"{POOL_IMPORT}\npool = Pool(2)\n")
    workspace.write_file("client.py", SCRIPT)
    outcome = workspace.run_process(prefix / "bin/python", "client.py", timeout=90)
    return "[0, 1, 1, 2, 2, 3]", outcome.get_summary()


run_case(run_scenario)
