"""A thread pool that was used before a fork works after it."""

import subprocess
import sys

SCRIPT = """
import os
from concurrent.futures import ThreadPoolExecutor
from recell.execution.child.thread_pools import list_thread_pools, reset_thread_pool

pool = ThreadPoolExecutor(1)
pool.submit(int).result()
pools = list_thread_pools()
if not os.fork():
    list(map(reset_thread_pool, pools))
    os._exit(pool.submit(int, "7").result(timeout=30))
print(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_inherited_pool_starts_new_threads():
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], text=True) == "7\n"
