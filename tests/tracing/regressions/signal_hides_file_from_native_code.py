"""Under a signal handler, native code sees an existing file as absent, and the result is saved.

Trigger: a cell has an interval timer, as a sampling profiler does, and tests a file with libc's `access`.
Cause: the intercepted call fails with EINTR, and tracing/hooks/signals.py retries only `os` functions.
Control: the same code runs in plain Python.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

SOURCE = """
import ctypes, signal

def count_failures():
    access = ctypes.CDLL(None).access
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    try:
        return sum(access(b"data.txt", 0) != 0 for _ in range(50_000))
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, signal.SIG_DFL)

print(count_failures(), "failed calls")
"""


def run_scenario(workspace):
    workspace.write_file("data.txt", "1")
    workspace.write_file("plain.py", SOURCE)
    workspace.write_notebook("analysis.ipynb", [SOURCE])
    arguments = ["python", "plain.py"] if IS_CONTROL else ["recell", "run", "analysis.ipynb"]
    return "0 failed calls", workspace.require_process(*arguments).get_summary()


run_in(LoadWorkspace, run_scenario)
