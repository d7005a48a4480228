"""A task whose arguments are over 2 GiB of results below 128 KiB each always fails.

    total = sum_fields.submit(compute_field.map(paths))    # 20,000 results of 120 KB

Symptom: `TaskError: Task sum_fields was killed because its worker raised OSError(22, 'Invalid argument')`, in
every run, after three or more attempts that each take about 5 GB in the worker's own process. The same bytes in
results of 140 KB succeed. At 40,000 tasks, results of 54 KB to 128 KiB reach the limit: one
180 x 90 field of float32 each. The reduction is the first example of docs/tasks.md.

Trigger: plain use. The control has fewer results of 140 KB, with the same total size.

Cause: all contents below MIN_CACHED_SIZE travelled in one `RunBatch` message, and uvloop fails a write of over
2 GiB with EINVAL.
"""

# memory: 9 GB

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

TOTAL_SIZE = 2_268_000_000
RESULT_SIZE = 140_000 if IS_CONTROL else 120_000
SCRIPT = f"""
import recell

@recell.task
def compute_field(index):
    return index.to_bytes(4) * {RESULT_SIZE // 4}

@recell.task
def sum_fields(fields):
    return sum(map(len, fields))

fields = compute_field.map(range({TOTAL_SIZE // RESULT_SIZE}))
fields.wait()
try:
    print(sum_fields.submit(fields).result())
except recell.TaskError as error:
    print(type(error).__name__, str(error).splitlines()[0])
"""


def run_scenario(workspace):
    workspace.start_cluster(3, 1)
    workspace.write_file("reduction.py", SCRIPT)
    return str(TOTAL_SIZE), workspace.get_python_output("reduction.py")


run_in(LoadWorkspace, run_scenario)
