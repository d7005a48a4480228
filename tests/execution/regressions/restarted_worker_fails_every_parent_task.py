"""After an ordinary restart of a worker, every task that submits tasks fails, and further restarts do not help.

Trigger: on Python 3.11, a library imports asyncio during some task, here Dask's `compute`. The embedded cluster then
stops, as it does when idle. Each later parent task raises "RuntimeError: Timeout should be used inside a task", because
`asyncio.current_task()` returns None in every task process. A worker that got SIGTERM behaves in the same way.
Cause: `save_modules` (execution/worker/preload_history.py) sorts the names, so the next fork server imports `_asyncio`
before `asyncio`. That import is circular, and `import _asyncio, asyncio` alone breaks `current_task`.
Control: the cluster keeps running.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults

FIRST_PROGRAM = "import dask, recell; recell.task(lambda: dask.delayed(abs)(1).compute()).submit().result()"
PROGRAM = """import recell, sys
@recell.task
def load_field(year):
    return year
@recell.task
def process_year(year):
    return load_field.submit(year).result()
print(process_year.submit(sys.argv[1]).result())"""


def check_parents(root, is_control):
    cluster = Cluster(root)
    del cluster.environment["RECELL_CLUSTER"]
    cluster.environment["RECELL_WORKERS"] = "2"
    expected, actual = ["2001", "2002"], []
    try:
        cluster.require_python(FIRST_PROGRAM)
        for year in expected:
            if not is_control:
                cluster.require_command("cluster", "down")
            result = cluster.run_python(PROGRAM, year)
            actual.append(result.stdout.strip() or " ".join(result.stderr.splitlines()[-2:]))
    finally:
        cluster.run_command("cluster", "down")
    return actual == expected, expected, actual


run_with_faults(check_parents)
