"""A call joins the running attempt of a killed run, so `%%recell force` and `timeout` have no effect on it.

Trigger: a run is killed while a task, which has read an unobserved input, continues. The user corrects the input and
forces the cell, which prints and saves the old value. With `--timeout`, the task loops forever on an observed input.
The user corrects the file and adds `timeout=5`, and the run hangs.
Cause: `TaskQueue._add_calls` (execution/queue/task_queue.py) merges a call into any claimed task with its key, whatever
its group's `force_id` and `timeout`. `ForcedTasks` discards only saved entries.
Control: the first run is interrupted, which cancels its task.
"""

# cases: default --timeout
# requires: faults

import signal
import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import pathlib, time, recell
@recell.task(timeout={timeout})
def compute_value(path):
    value = int(pathlib.Path(path).read_text())
    pathlib.Path("ignored/started").touch()
    while value < 0 and not pathlib.Path("ignored/released").exists():  # Stands for a long computation.
        time.sleep(0.1)
    return value"""


def count_merged_calls(cluster):
    return sum(
        node.get("metrics", {}).get("queue_merged_calls_total", 0) for node in cluster.get_statuses().values()
    )


def check_second_run(root, is_control):
    cluster = Cluster(root).start_cluster()
    has_timeout = "--timeout" in sys.argv
    input_name = "input.txt" if has_timeout else "ignored/database"
    call = f"print(compute_value.submit({input_name!r}).result())"
    (root / input_name).write_text("-999")
    notebook = write_notebook(root / "analysis.ipynb", [DEFINITIONS.format(timeout=None), call])
    client = cluster.start_client("env", "--default-signal=INT", "recell", "run", notebook)
    require_condition(wait_until((cluster.ignored_directory / "started").exists, 120), "no task started")
    client.send_signal(signal.SIGINT if is_control else signal.SIGKILL)
    cluster.finish_client(client)
    (root / input_name).write_text("5")
    if has_timeout:
        write_notebook(notebook, [DEFINITIONS.format(timeout=5), call])
        result = cluster.run_command("run", notebook, timeout=30)
    else:
        write_notebook(notebook, [DEFINITIONS.format(timeout=None), f"%%recell force\n{call}"])
        client = cluster.start_client("recell", "run", notebook)
        wait_until(lambda: client.poll() is not None or count_merged_calls(cluster), 90)
        (cluster.ignored_directory / "released").touch()
        result = cluster.finish_client(client)
    print(result.stderr)
    actual = "the run did not end" if result.returncode < 0 else get_last_line(result)
    return actual == "5", "5", actual


run_with_faults(check_second_run)
