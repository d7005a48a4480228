"""A map never returns if many equal calls share one failure with long output.

Trigger: a map has 200 equal calls, which merge into one task. It prints 1 MB (within the limit) and raises.
`result()` then waits forever, with no notice.
Cause: execution/queue/delivery.py `deliver_failure` repeats the `Failure`, with its inline output, for each
call. execution/queue_service.py `_flush_outbox` sends a client's updates in one notification, which raises
LimitExceededError in a loop callback. The calls have already left the queue, so nothing answers them.
Control: the task prints 1 kB.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

SCRIPT = f"""
import recell

@recell.task
def load_model(name):
    print("y" * {1000 if IS_CONTROL else 1_000_000})
    raise ValueError(name)

try:
    load_model.map(["model"] * 200).result()
except Exception as error:
    print("\\n" + type(error).__name__)
"""


def run_scenario(workspace):
    workspace.write_file("client.py", SCRIPT)
    outcome = workspace.run_python("client.py", timeout=150)
    for line in workspace.find_log_lines("exceeds the limit")[:1]:
        print("store log:", line[-130:])
    return "ValueError", outcome.get_summary()


run_in(LoadWorkspace, run_scenario)
