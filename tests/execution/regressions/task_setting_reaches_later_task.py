"""A task's `dask.array.random.seed`, or its CPU affinity, stays in force for later tasks of that function.

Trigger: one call seeds Dask's global generator. A later call of the same function, on the same worker, draws from
    it without a seed, and gets the numbers of that seed. With --affinity, the first call pins itself to one CPU, and
    the later one sees one CPU. Both results are saved.
Cause: Dask's cached RandomState was neither reseeded nor compared, and nothing read the affinity.
Control: the first call changes nothing.
"""

# cases: default --affinity

import os
import sys

from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import TaskWorkspace, run_in

SCRIPT = """
import os, dask.array as da, recell

@recell.task
def use_setting(index):
    if index == 1:
        {statement}
        return None
    return {expression}

print(*(use_setting.submit(index).result() for index in range(3)))
"""
SEED_CASE = (
    "da.random.seed(0)",
    "da.isclose(da.random.random(1), da.random.RandomState(0).random_sample(1))[0].compute(scheduler='sync')",
)
AFFINITY_CASE = ("os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})", "len(os.sched_getaffinity(0))")


def run_scenario(workspace):
    require_condition(len(os.sched_getaffinity(0)) > 1, "this process may use only one CPU")
    statement, expression = AFFINITY_CASE if "--affinity" in sys.argv else SEED_CASE
    workspace.start_cluster(1, 1)
    workspace.write_file(
        "script.py", SCRIPT.format(statement="pass" if IS_CONTROL else statement, expression=expression)
    )
    before, _, after = workspace.get_python_output("script.py").split()
    return before, after


run_in(TaskWorkspace, run_scenario)
