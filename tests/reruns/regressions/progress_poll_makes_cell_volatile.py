"""A cell that polls its tasks and waits for all of them executes again after a threshold edit.

Trigger: the cell counts its finished tasks for a progress line until the task that sums them is done. With
`--throttle`, it bounds its pending futures with `wait(FIRST_COMPLETED)`, and the executor's exit awaits the rest.
Cause: client/polls.py forgets a poll only when the same task is polled again or its result is read. Awaiting a
dependent task or `Executor.shutdown` does not count, so the cell "found a task unfinished and did not wait for it".
Control: the cell also reads each result.
"""

# cases: default --throttle

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

DEFINITIONS = f"""
import concurrent.futures, time, recell
def process_year(index):
    time.sleep(0.1 + 0.2 * index)
    return index
def show_progress():
    refs = recell.task(process_year).map(range(4))
    total = recell.task(lambda values: sum(values)).submit(refs)
    while not total.done():
        print(sum(ref.done() for ref in refs), "of 4")
        time.sleep(5)
    if {IS_CONTROL}:
        refs.result()
    print(total.result())
def throttle_submissions():
    pending = set()
    with recell.Executor() as executor:
        for index in range(5):
            if len(pending) == 2:
                pending = concurrent.futures.wait(pending, return_when="FIRST_COMPLETED").not_done
            pending.add(executor.submit(process_year, index))
    if {IS_CONTROL}:
        print([future.result() for future in pending])
"""
CELL = f"""
print("cell", file=open("../ignored/executions", "a"), flush=True)
{"throttle_submissions" if "--throttle" in sys.argv else "show_progress"}()
"""


def check_reuse(workspace):
    for threshold in (30, 32, 34):
        workspace.write_notebook("analysis.ipynb", [DEFINITIONS, CELL, f"threshold = {threshold}"])
        workspace.get_output("recell", "run", "analysis.ipynb")
    return 1, len((workspace.ignored_directory / "executions").read_text().split())


run_in(TaskWorkspace, check_reuse)
