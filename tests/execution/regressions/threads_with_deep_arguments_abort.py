"""Submitting deeply nested values from several threads aborts the interpreter.

Trigger: 8 threads submit linked lists of 1,500 objects. Python 3.11 ends with "Fatal Python error:
_Py_CheckRecursiveCall: Cannot recover from stack overflow" (SIGABRT).
Cause: fingerprint/objects.py `_encode_deep_value` raises the process-wide recursion limit to 50,000 and
restores it without a lock or a count, while another thread is thousands of frames deep.
Control: one thread.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

SCRIPT = f"""
import collections
from concurrent.futures import ThreadPoolExecutor
import recell

class Reach:
    def __init__(self, downstream):
        self.downstream = downstream

@recell.task
def count_reaches(reach):
    count = 0
    while reach is not None:
        reach, count = reach.downstream, count + 1
    return count

def check_river(length):
    reach = None
    for _ in range(length):
        reach = Reach(reach)
    try:
        return "correct" if count_reaches.submit(reach).result() == length else "incorrect"
    except Exception as error:
        return type(error).__name__

with ThreadPoolExecutor({1 if IS_CONTROL else 8}) as pool:
    print(dict(collections.Counter(pool.map(check_river, range(1500, 1600)))))
"""


def run_scenario(workspace):
    workspace.write_file("client.py", SCRIPT)
    outcome = workspace.run_python("client.py")
    print("stderr:", outcome.stderr[:200])
    return "{'correct': 100}", outcome.get_summary()


run_in(LoadWorkspace, run_scenario)
