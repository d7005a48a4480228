"""A parent task that starts again has its nested task convert the user's file a second time, and the run succeeds.

Promise: "no run continues from doubled data" in docs/outputs.md.
Trigger: a nested task reads a file and writes it back in other units. The parent's worker is killed afterwards.
With `--retry`, the parent has `retries=1` and raises once instead.
Cause: a parent publishes its nested tasks' files before its own result is saved. `authorize_nested_publication`
(client/private_worker.py) requests only `UpdateRequest.CHANGE`, also for a file that replaces an input, and does not
set `modified_in_place`. The next attempt is therefore allowed, and its nested call sees a changed input.
Control: the client submits the conversion itself, and the task that follows it meets the same fault.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

SCRIPT = """import pathlib, sys, time, recell
MARKER, IS_CONTROL, IS_RETRY = sys.argv[1], "--control" in sys.argv, "--retry" in sys.argv
@recell.task
def convert_to_celsius(name):
    value = int(pathlib.Path(name).read_text()) - 273
    pathlib.Path(name).write_text(str(value))
    return value
@recell.task(retries=int(IS_RETRY))
def analyze_station(name, value=None):
    if value is None:
        value = convert_to_celsius.submit(name).result()
    if not pathlib.Path(MARKER).exists():
        pathlib.Path(MARKER).touch()
        if IS_RETRY:
            raise ConnectionError("transient failure")
        time.sleep(60)
    return value
value = convert_to_celsius.submit("station.txt") if IS_CONTROL else None
print(analyze_station.submit("station.txt", value).result())"""


def check_conversion(root, is_control):
    cluster = Cluster(root, options=["--stores", 2, "--workers", 1]).start_cluster()
    path, marker = root / "station.txt", cluster.ignored_directory / "started"
    path.write_text("300")
    client = cluster.start_client(sys.executable, "-c", SCRIPT, marker, *sys.argv[1:])
    require_condition(wait_until(marker.exists, 60), "analyze_station did not start")
    if "--retry" not in sys.argv:
        cluster.kill_nodes(*cluster.list_nodes("worker"))
        cluster.start_nodes()
    result = cluster.finish_client(client)
    actual = f"the file has {path.read_text()}; status {result.returncode}: {get_last_line(result)}"
    return path.read_text() == "27", "the file has 27, whether the call succeeds or fails", actual


run_with_faults(check_conversion)
