"""A store node restarts itself after damage to its index, but not in a loop and not after a read error."""

import asyncio
import os
import subprocess

import pytest

from recell.server.administration import wait_for_recovery
from recell.server.index_restart import restart_on_index_damage
from recell.storage.table import CorruptIndexError, UnreadableIndexError
from tests.support.cluster import RECELL_COMMAND, wait_until
from tests.support.notebooks import Project
from tests.support.run_indexes import overwrite_bytes


def test_node_rebuilds_a_damaged_index_once_without_an_operator(create_cluster, tmp_path):
    cluster, project = create_cluster(stores=2, workers=1), Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    cells = ["import os\nprint(os.urandom(8).hex())"]
    project.run(cells)
    pid = cluster.get_pid("store-0")

    def damage_index():
        cluster.run_recell("gc")  # It flushes the index and removes packs, so the log cannot rebuild it.
        for path in cluster.get_data_directory("store-0").glob("index/*.run"):
            overwrite_bytes(path, 0, bytes(path.stat().st_size))
        return subprocess.Popen(
            [*RECELL_COMMAND, "--cluster", cluster.cluster_file, "fsck"], stdout=subprocess.DEVNULL
        )

    with damage_index() as scan:
        wait_until(lambda: "restarting" in cluster.directory.get_log_file("store-0").read_text(), 20)
        scan.wait(120)
    asyncio.run(wait_for_recovery(cluster.config, print, 60))
    assert cluster.get_pid("store-0") == pid and cluster.get_statuses()["store-0"]["state"] == "up"
    cluster.run_recell("fsck")
    assert project.run(cells).executed == []
    with damage_index() as scan:
        wait_until(lambda: cluster.get_pid("store-0") is None, 20)
        scan.kill()


@pytest.mark.parametrize(
    ("error_type", "is_stop_requested"), [(UnreadableIndexError, False), (CorruptIndexError, True)]
)
def test_node_stays_down_after_a_read_error_or_a_stop_request(monkeypatch, error_type, is_stop_requested):
    monkeypatch.setattr(os, "execve", lambda *_: pytest.fail("the node restarted"))
    with pytest.raises(error_type), restart_on_index_damage(lambda: is_stop_requested):
        raise error_type("The index is damaged or unreadable")
