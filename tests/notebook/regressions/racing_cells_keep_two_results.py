"""Two runs race on a nondeterministic cell that reads different variables, and each keeps its own result.

Trigger: packet loss delays one run's publish request for 2 s, and the other run saves the cell meanwhile.
Cause: `notebook/saving/cell_publication.py::CellPublication._publish_cell` checks and publishes different keys.
Control: no packet is lost.
"""

# requires: faults

import sys
import time

from tests.support.scenarios.faults import Cluster, delay_requests, release_requests, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

GROUP_ID = 54321  # Identifies the packets of the first run.
# The first run makes the steps of its exchanges itself, so that only its own publish request is delayed.
DIRECT_PROGRAM = """
from recell.__main__ import main
from recell.libraries.import_hooks import call_after_import
def disable_exchanges(module):
    module.send_exchange = lambda client, exchange: module.run_exchange(client, exchange, None)
call_after_import("recell.cluster.exchanges", disable_exchanges)
main()
"""
CELL = """
try:
    os.mkdir(f"{markers}/first")
    name = "left"
except FileExistsError:
    name = "right"
value = eval(name)
time.sleep(1.2)
open(f"{markers}/ready-{value}", "w").close()
for _ in range(6000):
    time.sleep(0.01)
    if os.path.exists(f"{markers}/finish-{value}"):
        break
"""


def check_race(root, is_control):
    cluster = Cluster(root).start_cluster()

    def create_notebook(name):
        (markers := cluster.ignored_directory / name).mkdir()
        setup = f"import os, time\nmarkers = {str(markers)!r}\nleft = 'left'\nright = 'right'"
        return markers, write_notebook(root / "project" / "race.ipynb", [setup, CELL, "print(value)"])

    markers, path = create_notebook("earlier")
    (markers / "finish-left").touch()
    cluster.require_command("run", path)
    markers, path = create_notebook("race")
    clients = []
    (program := root / "direct.py").write_text(DIRECT_PROGRAM)
    first_command = ["setpriv", f"--regid={GROUP_ID}", "--keep-groups", sys.executable, "-P", program]
    for name, command in ("left", first_command), ("right", ["recell"]):
        clients.append(cluster.start_client(*command, "run", path, "--name", name))
        require_condition(wait_until((markers / f"ready-{name}").exists, 60), f"the run {name} did not start")
    time.sleep(1)
    delay_requests("store.publish", f"meta skgid {GROUP_ID + is_control}")
    for name, delay in ("left", 0.8), ("right", 1.2):
        (markers / f"finish-{name}").touch()
        time.sleep(delay)
    release_requests()
    results = list(map(cluster.finish_client, clients))
    require_condition(not any(result.returncode for result in results), f"a run failed: {results}")
    values = list(map(get_last_line, results))
    return values[0] == values[1], "both runs print one value", f"the runs print {values}"


run_with_faults(check_race)
