"""One loop of small maps overloads every store node, until they are declared down and all users wait.

    refs = [compute.map(years, station=station) for station in range(6000)]

Symptom: the store nodes' CPU time per task grows with the number of queued maps. 40,000 tasks take 2 s as 40
maps, and over 150 s as 4,000 maps of 10, with every store node at 100% of its core and the workers idle. With
13,000 maps of 3, the nodes miss their heartbeats and are declared down in turn (24 placements in 100 s). Each
failover makes the client submit all maps again, and another client's map of 8 no-op tasks waits up to 27 s.

Trigger: plain use. A keyword argument of `map` is part of its task group, so each map has its own lane in every
queue, and its own window in the client, which therefore applies no backpressure across maps. The control passes
the station positionally, so that the same maps share one lane.

Cause (verified with py-spy): the queue's event loop scans all lanes for each event.
`Dispatcher.announce_tasks` calls `_is_behind_long_leases` for every new lane, `grant_leases` calls
`_has_local_work` for every pull, and `TaskQueue.advance_time` and `Dispatcher.advance_time` make about eight
passes over the lanes every 0.1 s (execution/queue/dispatcher.py, task_queue.py, fair_share.py).

The script compares the store nodes' CPU time per finished task for 300 and 6,000 maps.
"""

import sys

from tests.support.scenarios.resource_limits import list_node_processes, measure_cpu_time
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import LoadWorkspace, run_in

SMALL_MAP_COUNT, LARGE_MAP_COUNT, YEAR_COUNT = 300, 6000, 6
MAX_COST_RATIO = 4
SCRIPT = f"""
import os, sys, time
import recell

@recell.task
def compute_index(year, station):
    return year + station

first_station, map_count, is_positional = map(int, sys.argv[1:])
years, deadline = range({YEAR_COUNT}), time.monotonic() + 100
maps = [
    compute_index.map(years, [station] * len(years)) if is_positional else compute_index.map(years, station=station)
    for station in range(first_station, first_station + map_count)
]
while time.monotonic() < deadline and not all(refs.done() for refs in maps):
    time.sleep(0.2)
print(sum(ref.done() for refs in maps for ref in refs), flush=True)
os._exit(0)
"""


def run_scenario(workspace):
    workspace.start_cluster(3, 4)
    workspace.write_file("stations.py", SCRIPT)
    stores = list_node_processes(workspace, "store")

    def measure_task_cost(first_station, map_count):
        """Return the number of finished tasks, and the store nodes' CPU milliseconds for each."""
        start_time = measure_cpu_time(stores)
        output = workspace.get_output(
            sys.executable, "stations.py", first_station, map_count, int(IS_CONTROL)
        )
        return int(output), round(1000 * (measure_cpu_time(stores) - start_time) / max(int(output), 1), 2)

    small_count, small_cost = measure_task_cost(0, SMALL_MAP_COUNT)
    require_equal(small_count, SMALL_MAP_COUNT * YEAR_COUNT, "the number of finished tasks")
    large_count, large_cost = measure_task_cost(SMALL_MAP_COUNT, LARGE_MAP_COUNT)
    failover_count = len({line.split("placement ")[1] for line in workspace.find_log_lines(" is down")})
    expected = f"at most {MAX_COST_RATIO} x {small_cost} ms of store CPU time per task"
    actual = (
        f"{large_cost} ms per task; {large_count} of {LARGE_MAP_COUNT * YEAR_COUNT} tasks finished; "
        f"store nodes were declared down {failover_count} times"
    )
    return expected, actual, large_cost <= MAX_COST_RATIO * small_cost


run_in(LoadWorkspace, run_scenario)
