"""Queued reductions over a 40,000-task map fail when a healthy worker with 8 slots joins.

Trigger: 40,000 tasks each return 480 bytes, which are stored inline. 40 calls each take that RefList, as a
bootstrap does, so each call has 20 MB. They are queued while a batch cluster has no worker. Then a worker
with 8 slots, the default of `recell workers`, joins.
Cause: execution/queue/dispatcher.py `grant_leases` does not count inline arguments, so the grant exceeds
128 MiB. execution/queue_service.py `_grant_leases` has claimed the tasks when `notify` raises. The worker
never learns of the claims, so the queue disconnects it as silent, five times, and fails the tasks.
Control: the results have 8 bytes.
"""

import time

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import LoadWorkspace, run_in

SCRIPT = f"""
import collections, sys
import recell

@recell.task
def summarize_cell(index):
    return index.to_bytes(4, "little") * {2 if IS_CONTROL else 120}

@recell.task
def resample(summaries, seed):
    return len(summaries) + seed

summaries = summarize_cell.map(range(40_000))
summaries.wait()
counts = collections.Counter()
for seed, ref in enumerate([resample.submit(summaries, seed) for seed in range(int(sys.argv[1]))]):
    try:
        counts["correct" if ref.result() == 40_000 + seed else "incorrect"] += 1
    except recell.RecellError as error:
        counts[str(error)[:120]] += 1
print(dict(counts))
"""


def run_scenario(workspace):
    workspace.start_cluster(store_count=3, worker_count=0)
    workspace.write_file("client.py", SCRIPT)
    worker_command = ["recell", "node", workspace.cluster_directory / "cluster.toml", "--slots", 8]
    worker = workspace.start_logged_process("worker", *worker_command)
    require_equal(workspace.run_python("client.py", 1).get_summary(), "{'correct': 1}", "the first output")
    worker.terminate()
    workspace.wait_for_process(worker)
    client = workspace.start_process("python", "client.py", 40)
    time.sleep(20)
    workspace.start_logged_process("worker", *worker_command)
    outcome = workspace.wait_for_process(client, timeout=220)
    lines = workspace.find_log_lines("exceeds the limit")
    print(f"{outcome.duration:.0f} s; {len(lines)} log lines such as:", "".join(lines[:1])[-130:])
    return "{'correct': 40}", outcome.get_summary()


run_in(LoadWorkspace, run_scenario)
