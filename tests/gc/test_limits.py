"""Storage quotas, the minimum retention, core-hours and the warning about etcd's quota, on real clusters."""

import asyncio
import contextlib
import json
import shutil

import msgspec
import pytest

from recell.client.session import Session
from recell.cluster.config import load_config
from recell.cluster.coordinator import Record, Snapshot, Space
from recell.cluster.coordinator_factory import open_coordinator
from recell.cluster.exchanges import RUN_EXCHANGE, Exchange, Step
from recell.cluster.forwarding import FORWARD_REQUEST
from recell.cluster.limits import LIMITS_KEY, decode_limits
from recell.cluster.replication.primary import SMALL_UPLOAD_SIZE
from recell.cluster.store_messages import PUT_BLOBS, PutBlobsRequest
from recell.formats.blob import encode_blob
from recell.formats.content import Payload
from recell.formats.errors import QuotaExceededError
from recell.formats.merkle import build_tree
from recell.server.coordinator_space import describe_shortage
from tests.support.cluster import run_recell, wait_until
from tests.support.notebooks import Project

TASK_SOURCE = """
import random, time, recell

@recell.task
def generate_data(seed):
    time.sleep(0.5)
    return random.Random(seed).randbytes(500_000)
"""


def make_cells(first_seed):
    return [
        TASK_SOURCE,
        f"data = generate_data.map(range({first_seed}, {first_seed + 4}))",
        "print(len(data[0].result()))",
    ]


def test_limits_bind_one_user_and_keep_saved_results(create_cluster, tmp_path, monkeypatch):
    cluster, project = create_cluster(), Project(tmp_path)
    cluster_files = {user: cluster.issue_credential(user) for user in ("alice", "bob")} | {
        "admin": cluster.cluster_file
    }

    def switch_user(user):
        monkeypatch.setenv("RECELL_CLUSTER", str(cluster_files[user]))

    def run_json(*arguments):
        return json.loads(project.run_command(*arguments, "--json").stdout)

    def wait_for_refusals(user_count):
        def has_every_store_adopted():
            stores = [node for node in cluster.get_statuses().values() if "store" in node["roles"]]
            return all(node["metrics"]["users_over_quota"] == user_count for node in stores)

        wait_until(has_every_store_adopted)

    switch_user("alice")
    project.run(make_cells(0), "--name", "alice/first")
    assert (
        "requires the role admin" in project.run_command("limits", "--quota", "alice=1G", exit_code=1).stderr
    )
    switch_user("admin")
    assert "is not a size" in project.run_command("limits", "--quota", "alice=much", exit_code=2).stderr
    assert run_json("limits", "--default-quota", "1M", "--quota", "bob=none", "--min-retention", "2d") == {
        "min_retention": 2 * 86400,
        "default_quota": 1 << 20,
        "quotas": {"bob": None},
    }
    wait_for_refusals(1)

    switch_user("alice")
    assert project.run(make_cells(0), "--name", "alice/first").executed == []
    assert project.run(
        [*make_cells(0), "print(len(data[1].result()))"], "--name", "alice/first"
    ).executed == [4]
    for cells in (make_cells(10), ["import random; data = random.Random(1).randbytes(5_000_000)"]):
        project.write_notebook(cells)
        result = project.run_command("run", project.notebook_path, "--name", "alice/second", exit_code=1)
        assert "over the storage quota of 1.0 MB" in result.stdout + result.stderr
    project.run_command("export", "alice/first", tmp_path / "bundle")
    result = project.run_command("import", tmp_path / "bundle", "--name", "alice/copy", exit_code=1)
    assert "over the storage quota of 1.0 MB" in result.stderr
    switch_user("bob")
    project.run(make_cells(20), "--name", "bob/first")
    project.run_command("delete", "bob/first")

    switch_user("alice")
    result = project.run_command("gc", "--keep-unused", "0s")
    assert "minimum retention of 2 days" in result.stderr and "Reclaimed 0 bytes" in result.stdout
    project.run_command("delete", "alice/first")
    run_json("usage")
    wait_for_refusals(0)
    project.run(make_cells(10), "--name", "alice/second")

    switch_user("admin")
    assert run_json("gc", "--keep-unused", "0s")["reclaimed_bytes"] > 3_000_000
    cluster.stop()
    cluster.start()
    core_seconds = {user["name"]: 3600 * user["core_hours"] for user in run_json("usage")["users"]}
    assert 0.5 < core_seconds["bob"] < core_seconds["alice"]


@pytest.mark.parametrize(
    ("fields", "expected_days"),
    [
        ({"min_retention": 0.0}, 14),
        ({"min_retention": 86400.0}, 1),
        ({"min_retention": 0.0, "version": 1}, 0),
    ],
)
def test_earlier_default_retention_becomes_the_present_one(fields, expected_days):
    value = msgspec.msgpack.encode(fields | {"default_quota": 5, "quotas": {}})
    limits = decode_limits(Snapshot(1, {LIMITS_KEY: Record(value, 1)}))
    assert (limits.min_retention, limits.default_quota) == (expected_days * 86400, 5)


@pytest.mark.parametrize("arguments", [("gc", "--keep-unused"), ("limits", "--min-retention")])
def test_retention_in_months_is_refused(arguments):
    result = run_recell(*arguments, "6M", check=False)
    assert result.returncode == 2 and "is ambiguous" in result.stderr


@pytest.mark.parametrize(
    ("space", "expected"),
    [(Space(60, 90, 100), ""), (Space(70, 90, 100), "recell prune"), (Space(10, 96, 100), "etcdctl defrag")],
)
def test_shortage_names_its_remedy(space, expected):
    assert expected in describe_shortage(space) and bool(expected) == bool(describe_shortage(space))


@pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")
def test_status_and_doctor_announce_a_filling_etcd(create_cluster, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(4 << 20))
    cluster = create_cluster("--etcd", workers=0)

    def list_reasons():
        return [node["reason"] for node in cluster.get_statuses().values() if node["reason"]]

    assert not any("etcd" in reason for reason in list_reasons())
    with contextlib.closing(open_coordinator(cluster.config.coordinator, "filler")) as coordinator:
        for index in range(32):
            asyncio.run(coordinator.transact({}, {str(index): bytes(96_000)}))
    wait_until(lambda: any("of its quota of 4.2 MB" in reason for reason in list_reasons()))
    monkeypatch.setenv("RECELL_CLUSTER", str(cluster.cluster_file))
    assert "of its quota of 4.2 MB" in run_recell("doctor", check=False).stdout


def test_quota_applies_to_blobs_that_a_store_node_passes_on(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(stores=2, workers=0)
    monkeypatch.setenv("RECELL_CLUSTER", str(cluster_file := cluster.issue_credential("alice")))
    Project(tmp_path).run(["import os; data = os.urandom(5000)"], "--name", "alice/first")
    cluster.run_recell("limits", "--quota", "alice=1K")
    wait_until(lambda: all(node["metrics"]["users_over_quota"] for node in cluster.get_statuses().values()))
    tree = build_tree(Payload([bytes(2 * SMALL_UPLOAD_SIZE)]))
    blobs = list(map(encode_blob, tree.nodes))
    with contextlib.closing(Session(load_config(cluster_file), str(tmp_path))) as session:
        client = session.store.client
        upload = msgspec.Raw(msgspec.msgpack.encode(PutBlobsRequest(client.gc_epoch, blobs)))
        requests = [
            client.call_any(RUN_EXCHANGE, (client.gc_epoch, Exchange([Step(blobs)]))),
            client.call_once(FORWARD_REQUEST, (client.config.store_addresses[0], PUT_BLOBS.name, upload), 10),
            session.catalog.commit("alice/second", tree.content, "run", blobs=blobs),
        ]
        errors = [session.store.start(request).exception() for request in requests]
        assert list(map(type, errors)) == [QuotaExceededError] * 3
        assert session.store.find_missing([tree.content])
