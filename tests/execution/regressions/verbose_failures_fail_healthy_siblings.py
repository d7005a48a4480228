"""Tasks that succeeded fail with LimitExceededError because siblings failed with long output.

Trigger: in a map of short tasks, more than 128 tasks of one lease fail after printing 1 MB each, which is
within the documented limit. Every task of the lease then raises TaskError("LimitExceededError on the
worker"), without a retry: correct results are discarded and the real exceptions are hidden.
Cause: a `Failure` carries stdout, stderr, message and traceback inline. execution/worker/claims.py
`complete_attempts` sends a lease's attempts in one message, and execution/worker/reporter.py `_send_report`
fails all of them if that exceeds 128 MiB.
Control: the failing tasks print 1 kB.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

SCRIPT = f"""
import collections, contextlib, io
import recell

@recell.task
def check_station(index):
    if index >= 20_000 and index % 2:
        print("y" * {1000 if IS_CONTROL else 1_000_000})
        raise ValueError("invalid station")
    return index

counts = collections.Counter()
for index, ref in enumerate(check_station.map(range(22_000))):
    with contextlib.redirect_stdout(io.StringIO()):
        try:
            counts["correct" if ref.result() == index else "incorrect"] += 1
        except Exception as error:
            counts[type(error).__name__] += 1
print(sorted(counts.items()))
"""


def run_scenario(workspace):
    workspace.write_file("client.py", SCRIPT)
    return str([("ValueError", 1000), ("correct", 21000)]), workspace.run_python("client.py").get_summary()


run_in(LoadWorkspace, run_scenario)
