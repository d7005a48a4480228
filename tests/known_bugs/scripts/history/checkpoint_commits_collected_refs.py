"""A run commits a checkpoint whose results `gc` deleted while that run was using them. No fault is needed.

Trigger: a cell takes Refs from a colleague's checkpoint with `load_checkpoint`, and reads them. While the cell
still runs, the colleague reruns the notebook with another parameter, prunes the old run and runs `gc`.
Cause: `notebook/checkpoint_mapping.py::load_checkpoint` neither pins the checkpoint nor confirms its contents,
and `Primary.get_blobs` stamps nothing. `Registration.commit_checkpoint` confirms linked contents only after a
session has expired, so the commit succeeds with dangling references.
Control: `prune` and `gc` run after the commit.
"""

from harness import Cluster, get_last_line, require_condition, run_scenario, wait_until, write_notebook

PRODUCER = """
import random, recell

@recell.task
def simulate_member(seed):
    return random.Random(seed).randbytes(100_000)

members = simulate_member.map(range({0}, {0} + 3))
members.wait()
"""
CONSUMER = """
import os, time, recell
members = recell.load_checkpoint("alice/ensemble")["members"]
print([value[:4].hex() for value in members.result()])
open("{0}/started", "w").close()
for _ in range(1200):  # Stands for a long computation.
    if os.path.exists("{0}/finished"):
        break
    time.sleep(0.1)
"""
LOAD = "import recell; print([v[:4].hex() for v in recell.load_checkpoint('bob/study')['members'].result()])"


def check_commit(root, is_control):
    cluster = Cluster(root).start_cluster()
    markers = cluster.ignored_directory

    def run_producer(first_seed):
        path = write_notebook(root / "alice" / "ensemble.ipynb", [PRODUCER.format(first_seed)])
        cluster.require_command("run", path, "--name", "alice/ensemble")

    def replace_ensemble():
        run_producer(10)
        cluster.require_command("prune", "alice/ensemble", "--keep", 1)
        print(cluster.collect_garbage())

    run_producer(0)
    cluster.collect_garbage("14d")  # Stands for an earlier automatic cycle.
    path = write_notebook(root / "bob" / "study.ipynb", [CONSUMER.format(markers)])
    client = cluster.start_client("recell", "run", path, "--name", "bob/study")
    require_condition(wait_until((markers / "started").exists, 90), "the cell did not start")
    if not is_control:
        replace_ensemble()
    (markers / "finished").touch()
    result = cluster.finish_client(client)
    if result.returncode:
        return False, "the run commits", get_last_line(result)
    if is_control:
        replace_ensemble()
    fsck = cluster.run_command("fsck")
    print(result.stderr, fsck.stdout)
    expected = f"{get_last_line(result)}, fsck status 0"
    actual = f"{get_last_line(cluster.run_python(LOAD))}, fsck status {fsck.returncode}"
    return actual == expected, expected, actual


run_scenario(check_commit)
