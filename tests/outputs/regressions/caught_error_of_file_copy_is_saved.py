"""A task's fallback for an unreadable `recell.File` is saved, although only the worker's disk was full.

Trigger: the file system of `RECELL_HOME/files` is full when a task opens its File argument, and the task has
`except OSError: return None`. After space is freed, every run still gets None.
Cause: `File.__fspath__` (client/file.py) makes the copy under `suspend_tracing`, and does not mark the work volatile if
that raises.
Control: the file system is not filled.
"""

# requires: faults

import subprocess

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

PROGRAM = """import recell
@recell.task
def read_station(file):
    try:
        with open(file) as stream:
            return int(stream.read())
    except OSError:
        return None
print(read_station.submit(recell.File('station.txt')).result())"""


def check_result(root, is_control):
    cluster = Cluster(root, store_count=2)
    worker_home = root / "worker-home"
    worker_home.mkdir()
    image = root / "worker.img"
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", image, "16M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, worker_home], check=True)
    try:
        client_environment = cluster.environment
        cluster.environment = client_environment | {"RECELL_HOME": str(worker_home)}
        cluster.start_nodes("worker-0")
        cluster.environment = client_environment
        cluster.start_cluster()
        (root / "station.txt").write_text("42")
        filler = worker_home / "filler"
        if not is_control:
            subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1k", "conv=fsync"], capture_output=True)
        cluster.run_python(PROGRAM)
        filler.unlink(missing_ok=True)
        actual = get_last_line(cluster.run_python(PROGRAM))
    finally:
        subprocess.run(["umount", "--lazy", worker_home])
    return actual == "42", "42", actual


run_with_faults(check_result)
