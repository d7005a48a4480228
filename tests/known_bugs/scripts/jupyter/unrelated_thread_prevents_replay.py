"""After a threshold edit, the kernel raises ReplayError because of a thread that uses no setting.

Promise: BRIEF-2, and the kernel gives ipykernel's results. Both cases passed before 1acff789.
Trigger: an expensive restored cell opened a connection, and a later cell calls `os.chdir`. The edited cell queries the
connection while it iterates over a thread pool's results.
--idle: a later cell sets OMP_NUM_THREADS instead, and the only thread waits for an Event.
Cause: `_check_shared_state` refuses for any busy or user-started thread, whatever the thread and the cell read.
The control changes no setting.
"""

import sys

from harness import IS_CONTROL, SetupError, run_scenario

IS_IDLE = "--idle" in sys.argv
CHANGE = "os.environ['OMP_NUM_THREADS'] = '2'" if IS_IDLE else "os.chdir('data')"
POOL_CELL = """def is_hot(value):
    if value is not None:
        return connection.execute('select ? > THRESHOLD', [value]).fetchone()[0]
with ThreadPoolExecutor(2) as pool:
    print(sum(map(is_hot, pool.map(lambda value: time.sleep(value) or value, [0, 2, 4]))))"""
IDLE_CELLS = [
    "threading.Thread(target=threading.Event().wait, daemon=True).start()",
    "print(connection.execute('select (2 > THRESHOLD) + (4 > THRESHOLD)').fetchone()[0])",
]
SOURCES = [
    "import os, sqlite3, threading, time\nfrom concurrent.futures import ThreadPoolExecutor",
    "time.sleep(1.5)\nconnection = sqlite3.connect(':memory:')",
    "pass" if IS_CONTROL else CHANGE,
    *(IDLE_CELLS if IS_IDLE else [POOL_CELL]),
]


def get_results(site):
    (site.directory / "data").mkdir()
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "13")
    site.write_notebook(original)
    if (output := site.run_notebook()[0]) != "2":
        raise SetupError(output)
    site.write_notebook(edited)
    kernel = site.start_kernel()
    kernel.execute_cells(edited[:-1])
    reply = kernel.execute_cell(edited[-1], f"cell-{len(edited)}")
    return "1", reply.error or reply.output


run_scenario(get_results)
