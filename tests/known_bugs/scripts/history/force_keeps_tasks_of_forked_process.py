"""Neither `%%recell force` nor `invalidate` discards the tasks that a cell submits from a process pool.

Promise: both discard the saved results of a cell's tasks (docs/reruns.md); BRIEF-3.
Trigger: a `multiprocessing.Pool` function submits a task whose unobserved input changes. The cell is forced or, with
`--invalidate` invalidated, and still prints the old value.
Cause: the child starts its own Session (`_forget_session` in client/session.py), which has no TaskLog. It therefore has
no `discard_results`, and its tasks are absent from the cell's task tree.
Control: the pool has threads.
"""

import sys

from harness import Cluster, run_scenario, write_notebook

DEFINITIONS = """import multiprocessing.pool, pathlib, recell
@recell.task
def read_station(index):
    return pathlib.Path({path!r}).read_text()
def process_station(index):
    return read_station.submit(index).result()"""


def check_result(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    input_path = cluster.ignored_directory / "station.txt"
    pool = "pool.ThreadPool" if is_control else "get_context('fork').Pool"
    source = f"with multiprocessing.{pool}(1) as pool:\n    print(*pool.map(process_station, [0]))"

    def run_notebook(prefix=""):
        path = write_notebook(root / "study.ipynb", [DEFINITIONS.format(path=str(input_path)), prefix + source])
        return cluster.require_command("run", path, "--name", "study").strip()

    input_path.write_text("old")
    run_notebook()
    input_path.write_text("new")
    if "--invalidate" in sys.argv:
        cluster.require_command("invalidate", "study", "--cell", 2)
        actual = run_notebook()
    else:
        actual = run_notebook("%%recell force\n")
    return actual == "new", "new", actual


run_scenario(check_result)
