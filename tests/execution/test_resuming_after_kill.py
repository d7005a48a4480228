import os
import subprocess
import sys

import pytest

from tests.support.cluster import wait_until

TASK_COUNT = 40
GATED_INDEX = 25

# Tasks from GATED_INDEX on block until the gate file exists, so the kill lands in mid-run.
SCRIPT = f"""
import os, time, recell

@recell.task
def square(index):
    with open("logs/started", "a") as log:
        log.write(f"{{index}}\\n")
    while index >= {GATED_INDEX} and not os.path.exists("logs/gate"):
        time.sleep(0.02)
    return index * index

first = square.map(range({GATED_INDEX}))
first.wait()
print(sum((first + square.map(range({GATED_INDEX}, {TASK_COUNT}))).result()))
"""


@pytest.mark.parametrize("kills_nodes", [False, True], ids=["client", "client_and_every_node"])
def test_next_run_executes_only_unsaved_tasks(create_cluster, tmp_path, kills_nodes):
    cluster = create_cluster()
    started = tmp_path / "logs" / "started"
    started.parent.mkdir()
    started.touch()
    environment = {**os.environ, "RECELL_CLUSTER": str(cluster.cluster_file), "RECELL_IGNORE_PATHS": "logs"}
    command = [sys.executable, "-c", SCRIPT]

    with subprocess.Popen(command, cwd=tmp_path, env=environment) as client:
        try:
            wait_until(lambda: len(started.read_text().split()) > GATED_INDEX, background=client)
        finally:
            client.kill()
    if kills_nodes:
        cluster.kill_nodes()
        cluster.start()
    (tmp_path / "logs" / "gate").touch()
    output = subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    assert int(output) == sum(index * index for index in range(TASK_COUNT))
    indices = sorted(map(int, started.read_text().split()))
    assert [index for index in indices if index < GATED_INDEX] == list(range(GATED_INDEX))
    assert set(indices) == set(range(TASK_COUNT))
