"""One exception in a recursion with shared nested tasks executes every path of the graph before it is reported.

Promise: equal concurrent calls merge into one task. Commit e14c2808 executes about 190.
Trigger: `count_paths(12)` nests `count_paths(11)` and `count_paths(10)`, and so on: 13 distinct calls. The base case
raises. The number of executions grows as the Fibonacci numbers do, to 465 here.
Cause: `Delivery.deliver_failure` (execution/queue/delivery.py) fails only the calls that waited when the attempt was
leased. The call of a second parent arrives later, so it repeats the whole subtree, although it is part of the same run.
Control: the base case returns 1.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition

MAX_EXECUTION_COUNT = 300
SCRIPT = """import recell
@recell.task
def count_paths(step_count):
    with open("ignored/executions", "a") as file:
        file.write("x")
    if step_count < 2:
        return 1 // {divisor}
    return sum(count_paths.map([step_count - 1, step_count - 2]).result())
print(count_paths.submit(12).result())"""


def check_executions(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 2]).start_cluster()
    result = cluster.run_python(SCRIPT.format(divisor=int(is_control)), timeout=45)
    execution_count = len((cluster.ignored_directory / "executions").read_text())
    require_condition(result.returncode != 1 or "ZeroDivisionError" in result.stderr, result.stderr)
    return (
        execution_count <= MAX_EXECUTION_COUNT,
        f"at most {MAX_EXECUTION_COUNT} executions",
        execution_count,
    )


run_with_faults(check_executions)
