"""Passing one large RefList to many calls by position multiplies it in the memory of the store nodes.

    regions = select_region.map(range(1500), [fields] * 1500)    # fields is a RefList of 40,000 results

Symptom: each store node grows from about 100 MB to about 2 GB. In two of three runs on a loaded machine, nodes were also
declared down, which affects every user. The client takes several gigabytes. With `fields=fields` as a keyword,
none of this happens. By reading, a loop of `select_region.submit(region, fields)` sends the same calls.

Trigger: plain use. The control passes the RefList as a keyword.

Cause (verified with py-spy): each call carries its own `Composite` with all 40,000 contents, and `Window`
(execution/submission.py) and MAX_CALL_COUNT count calls, not bytes. The queue decodes messages of up to 128 MiB,
and `CacheDirectory.route_calls` (execution/queue/locality.py) examines every input of every call in one step.
"""

# memory: 12 GB

import sys
import time

from tests.support.scenarios.resource_limits import list_node_processes
from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import LoadWorkspace, run_in

FIELD_COUNT, REGION_COUNT, MAX_RESIDENT_MIB = 40_000, 1500, 1000
ARGUMENT = "fields=fields" if IS_CONTROL else f"[fields] * {REGION_COUNT}"
SCRIPT = f"""
import os
import recell

@recell.task
def compute_field(index):
    return index.to_bytes(4) * 175

@recell.task
def select_region(region, fields):
    return len(fields[region])

fields = compute_field.map(range({FIELD_COUNT}))
fields.wait()
open(os.environ["RECELL_IGNORE_PATHS"] + "/submitting", "w").close()
select_region.map(range({REGION_COUNT}), {ARGUMENT}).wait()
"""


def run_scenario(workspace):
    workspace.start_cluster(3, 2)
    workspace.write_file("regions.py", SCRIPT)
    stores = list_node_processes(workspace, "store")
    client = workspace.start_logged_process("client", sys.executable, "regions.py")
    require_within((workspace.ignored_directory / "submitting").exists, 100)
    deadline, peak_size = time.monotonic() + 70, 0
    while time.monotonic() < deadline and client.poll() is None:
        peak_size = max(peak_size, *(store.memory_info().rss >> 20 for store in stores))
        time.sleep(0.2)
    client.kill()
    down_count = len(workspace.find_log_lines(" is down"))
    actual = f"{peak_size} MiB; store nodes were declared down {down_count} times"
    return f"at most {MAX_RESIDENT_MIB} MiB in a store node", actual, peak_size <= MAX_RESIDENT_MIB


run_in(LoadWorkspace, run_scenario)
