"""A task's update through `r+` is applied twice if its worker dies. The call then fails.

Cause: the worker refuses a second attempt's append or move, but an open with `O_RDWR` may be a mere read.
Control: the worker stays alive.
"""

import sys

from harness import Cluster, get_last_line, require_condition, run_scenario, wait_until

SCRIPT = """
import time, recell

@recell.task
def increment_counter():
    with open("counter.txt", "r+") as file:
        count = int(file.read())
        file.seek(0)
        file.write(str(count + 1))
    open("counter.txt").close()
    time.sleep(4)

increment_counter.submit().result()
"""


def check_update(root, is_control):
    cluster = Cluster(root).start_cluster()
    (root / "project").mkdir()
    (path := root / "project" / "counter.txt").write_text("0")
    client = cluster.start_client(sys.executable, "-c", SCRIPT, cwd=path.parent)
    require_condition(wait_until(lambda: path.read_text() == "1", 60), "the task did not update counter.txt")
    if not is_control:
        cluster.kill_nodes("worker-0")
        cluster.start_nodes()
    print(get_last_line(cluster.finish_client(client)))
    return path.read_text() == "1", "1", path.read_text()


run_scenario(check_update)
