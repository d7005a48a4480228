"""One reduction over 1,000,000 results makes each worker in turn lose its claims and load all the inputs.

    total = sum_records.submit(make_record.map(range(1_000_000)))    # results of 600 bytes

Symptom: the worker that leases the task sends no heartbeat for about 8 s, so the queue expires it, which requeues
all its tasks, and leases the reduction to the next worker, where the same happens. With 3 workers, 4 claims were lost,
and with 6 workers 7. Every worker fetched all 600 MB, grew to 2.7 GB, and kept 2 GB afterwards. The answer was right
in these runs, because a worker that reconnects lowers the count that fails a task at 5 lost workers.

Trigger: plain use. The control reduces the same results in 20 parts.

Cause (verified with strace and the process's CPU time): steps of `LeaseRun.run_tasks` that are linear in the
number of inputs run on the event loop that sends the heartbeats. Three took 3.5, 8 and 5 CPU-seconds, and
CLAIM_TIMEOUT is 4 s. By reading, they are in `_fetch_inputs`, `InputCache.get_contents` and `start_batch`
(execution/worker). `InputCache._record_use` keeps the inputs of the latest request whatever their size.
"""

# memory: 10 GB

from tests.support.scenarios.resource_limits import list_node_processes, sum_metrics
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import TaskWorkspace, run_in

TASK_COUNT, RESULT_SIZE, PART_COUNT = 1_000_000, 600, 20 if IS_CONTROL else 1
SCRIPT = f"""
import recell

@recell.task
def make_record(index):
    return index.to_bytes(4) * {RESULT_SIZE // 4}

@recell.task
def sum_records(records):
    return sum(map(len, records))

records = make_record.map(range({TASK_COUNT}))
records.wait()
length = {TASK_COUNT // PART_COUNT}
totals = [sum_records.submit(records[start : start + length]) for start in range(0, {TASK_COUNT}, length)]
print(sum(total.result() for total in totals))
"""


def run_scenario(workspace):
    workspace.start_cluster(3, 3)
    workspace.write_file("reduction.py", SCRIPT)
    result = workspace.run_python("reduction.py", timeout=400)
    if "when they were lost" not in result.stderr:
        require_equal(result.get_summary(), str(TASK_COUNT * RESULT_SIZE), "the total")
    sizes = [worker.memory_info().rss >> 20 for worker in list_node_processes(workspace, "worker")]
    print("resident MiB of the workers:", sizes)
    return "0 lost claims", f"{sum_metrics(workspace)['queue_lost_claims_total']:.0f} lost claims"


run_in(TaskWorkspace, run_scenario)
