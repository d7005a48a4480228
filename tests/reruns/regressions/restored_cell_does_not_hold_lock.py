"""A cell that acquires a `distributed.Lock` is restored without the lock.

Trigger: one cell calls `lock.acquire()`, and a later cell does the protected work and releases the lock. After an edit
of the later cell, its work runs without the lock, and `release` fails in every run. The control has no edit.

Cause: client/dask/locks.py declares `Semaphore` immutable and omits its leases from the pickle. A cell that ends while
it holds a lease is not marked as volatile.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    expected, actual = [], []
    for threshold in (1, 1 if is_control else 2):
        cells = [
            """
            from dask.distributed import Client, Lock
            client = Client(processes=False, threads_per_worker=2, dashboard_address=None)
            """,
            "lock = Lock('output')\nlock.acquire()",
            f"print('RESULT', {threshold}, lock.locked())\nlock.release()",
        ]
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


run_in(DaskProject, run_scenario, IS_CONTROL)
