"""A cell does not record the tasks that its forked process submits, so a change of their input file is missed.

Trigger: a function in a `ProcessPoolExecutor` or `multiprocessing.Pool` (fork) calls `task.submit().result()`.
The task reads a file, and the file changes. With `--nested`, a parent task creates the pool instead of the cell.
With `--dask`, the child calls Dask's `compute`, which recell turns into tasks.
Cause: `_forget_session` (client/session.py) gives the child a new session without a TaskLog. Its connections and its
checks of the task's inputs are untraced, so the cell has neither those inputs nor a reason to be volatile.
Control: the child calls the task's function directly, or uses Dask's synchronous scheduler.
"""

# cases: default --nested --dask
# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import concurrent.futures, dask, multiprocessing, time, recell
@recell.task
def read_station(name):
    return open(name + '.txt').read()
def read_text(name):
    return open(name + '.txt').read()
def analyze_station(name):
    return {call}
@recell.task
def analyze_stations(names):
    context = multiprocessing.get_context('fork')
    results = context.SimpleQueue()
    process = context.Process(target=lambda: results.put(list(map(analyze_station, names))))
    process.start()
    process.join()
    return results.get()"""
POOL_CALL = """with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context('fork')) as pool:
    print(*pool.map(analyze_station, ['north']))
time.sleep(1)  # Until the child's session watchdog has exited, which would make the cell volatile."""
NESTED_CALL = "print(*analyze_stations.submit(['north']).result())"


def check_input_change(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    call = "read_station(name)" if is_control else "read_station.submit(name).result()"
    if "--dask" in sys.argv:
        call = "dask.delayed(read_text)(name).compute({})".format(
            "scheduler='synchronous'" if is_control else ""
        )
    sources = [DEFINITION.format(call=call), NESTED_CALL if "--nested" in sys.argv else POOL_CALL]
    path = write_notebook(root / "project" / "analysis.ipynb", sources)
    path.with_name("north.txt").write_text("old")
    require_condition(cluster.require_command("run", path).strip() == "old", "the first run failed")
    path.with_name("north.txt").write_text("new")
    result = cluster.run_command("run", path)
    print(result.stderr)
    return get_last_line(result) == "new", "new", get_last_line(result)


run_with_faults(check_input_change)
