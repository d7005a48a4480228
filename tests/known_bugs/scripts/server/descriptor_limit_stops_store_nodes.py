"""A burst of clients that reaches the store nodes' descriptor limit makes every store node exit.

Symptom: under `ulimit -n 128`, 120 scripts connect at once and run small maps. All three store nodes exit with
`OSError: [Errno 24] Too many open files: '.../index/....run'`. Nothing restarts the nodes of `cluster up`, so the
cluster stays down after the burst. Every client connects to every store node, so all replicas reach the limit
together. The numbers are scaled down: a worker has two connections to each store node, and a client or a waiting
parent task has one, so the brief's 400 workers and 60 users need about 1,000. Nodes raise only the soft limit,
and neither `cluster up` nor `doctor` mentions the hard one.

Trigger: a hard descriptor limit, as on login nodes, and plain use. The control has a limit of 4,096.

Cause (verified from the logs): `rpc/server.py` accepts connections until no descriptor is left. The next index
flush cannot create its run, and `IndexUpdater.run` (storage/index_updates.py) passes the error to
`raise_unless_disk_full`, which treats everything but ENOSPC and EDQUOT as a failed disk. `_commit_groups` does the
same for a new pack.
"""

from tests.support.scenarios.resource_limits import list_node_processes
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import LoadWorkspace, run_in

DESCRIPTOR_LIMIT, CLIENT_COUNT = 4096 if IS_CONTROL else 128, 120
BURST = f"""
import os, signal, time
import recell

@recell.task
def draw_sample(index, client, round_index):
    return os.urandom(2000)

end_time = time.monotonic() + 40
for client in range({CLIENT_COUNT}):
    if os.fork() == 0:
        signal.setitimer(signal.ITIMER_REAL, max(end_time - time.monotonic(), 1))
        for round_index in range(2):
            draw_sample.map(range(12), client=client, round_index=round_index).result()
            time.sleep(15)
        time.sleep(40)
for _ in range({CLIENT_COUNT}):
    os.wait()
"""
PROBE = """
import recell

@recell.task
def add_one(number):
    return number + 1

print(sum(add_one.map(range(100)).result()))
"""


def run_scenario(workspace):
    command = (
        f"ulimit -n {DESCRIPTOR_LIMIT}; recell cluster up --dir {workspace.cluster_directory} --workers 2"
    )
    workspace.environment["RECELL_CLUSTER"] = str(workspace.cluster_directory / "cluster.toml")
    workspace.require_process("bash", "-c", command)
    stores = list_node_processes(workspace, "store")
    workspace.write_file("burst.py", BURST)
    workspace.write_file("probe.py", PROBE)
    workspace.run_python("burst.py")
    answer = workspace.run_python("probe.py", timeout=45).get_summary()
    running_count = sum(store.is_running() and store.status() != "zombie" for store in stores)
    print(*(line[:1500] for line in workspace.find_log_lines("Too many open files")[-6:]), sep="\n")
    return (3, "5050"), (running_count, answer)


run_in(LoadWorkspace, run_scenario)
