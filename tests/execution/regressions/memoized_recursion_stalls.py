"""Two calls of a memoized recursive task stall with an idle worker.

Trigger: task n waits for task n - 1, and task 40 takes 20 s. `count_steps.map([40, 90])` then needs about 20
minutes instead of 30 s.
Cause: the deep chain merges with the running task 40, whose children have a low depth.
execution/worker/slots.py `_restart_stall_timer` admits the nth of them only after 0.05 n**2 seconds.
Control: the two calls are submitted one after the other.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

SCRIPT = f"""
import time
import recell

@recell.task
def count_steps(count):
    time.sleep(20 * (count == 40))
    return count and count_steps.submit(count - 1).result() + 1

if {IS_CONTROL}:
    count_steps.submit(40).result()
print(count_steps.map([40, 90]).result())
"""


def run_scenario(workspace):
    workspace.write_file("client.py", SCRIPT)
    outcome = workspace.run_python("client.py", timeout=200)
    print(f"{outcome.duration:.0f} s")
    return "[40, 90]", outcome.get_summary()


run_in(LoadWorkspace, run_scenario)
