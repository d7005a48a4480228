"""GC deletes a result that a script reused well within --keep-unused, if the embedded cluster exited since.

Trigger: RECELL_IDLE_TIMEOUT is below 300. A script reuses a result that is 100 s old, and the embedded cluster exits
when idle. `recell gc --keep-unused 90s`, about 10 s after that use, deletes the result, and the task gets a second
value. At the default retention, results that are reused daily are deleted 14 days after they were written.
With --kill, the idle timeout is the default, and the store node gets SIGKILL 10 s after the use.
Cause: `UseTimes` (cluster/gc/use_times.py) keeps uses only in memory for PERSIST_DELAY = 300 s, or until `drain`.
cli/commands/node.py passes `Node.stop` to `EmbeddedLifetime`, so an idle exit does not drain. A restarted node
does not allow for the lost uses.
Control: `recell cluster down`, which drains, stops the cluster.
"""

import os
import signal
import sys
import time

from harness import IS_CONTROL, SetupError, get_last_line, run_case

KEEP_UNUSED = 90
SCRIPT = """
import random
import recell

@recell.task
def simulate_member(member):
    return random.random()

print(simulate_member.submit(1).result())
"""


def compare_outcomes(workspace):
    uses_kill = "--kill" in sys.argv
    if not IS_CONTROL and not uses_kill:
        workspace.environment["RECELL_IDLE_TIMEOUT"] = "5"
    expected = get_last_line(workspace.run_script(SCRIPT))
    time.sleep(KEEP_UNUSED + 10)
    use_time = time.monotonic()
    if float(get_last_line(workspace.run_script(SCRIPT))) != float(expected):
        raise SetupError("The second script did not reuse the result")
    time.sleep(10)
    if IS_CONTROL:
        workspace.require_command("cluster", "down")
    elif uses_kill:
        os.kill(workspace.get_node_pid(), signal.SIGKILL)
        time.sleep(3)
    print("gc:", workspace.collect_garbage(f"{KEEP_UNUSED}s"))
    if time.monotonic() - use_time > KEEP_UNUSED - 10:
        raise SetupError(f"gc did not finish within KEEP_UNUSED={KEEP_UNUSED} s of the use")
    return expected, get_last_line(workspace.run_script(SCRIPT))


run_case(compare_outcomes)
