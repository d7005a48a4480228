"""One contract for both coordinators, and failover between etcd members."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
import uuid

import pytest
from msgspec.structs import replace

from recell.cluster.config import CoordinatorConfig
from recell.cluster.coordinator import MAX_OPERATIONS, MAX_TRANSACTION_BYTES, Record
from recell.cluster.coordinator_factory import open_coordinator
from recell.formats.errors import ClusterUnavailableError, LimitExceededError
from recell.server.doctor import check_etcd_writes
from recell.server.etcd_member import call_gateway, is_member_healthy
from tests.support.cluster import LocalCluster, run_recell, wait_until
from tests.support.rpc import run_async

MEMBER_IDS = ["etcd-0", "etcd-1", "etcd-2"]


def start_members(cluster):
    cluster.start_nodes(*MEMBER_IDS)
    config = cluster.config
    wait_until(lambda: all(is_member_healthy(config, node) for node in config.etcd_nodes))


@pytest.fixture(scope="module")
def etcd_cluster(tmp_path_factory):
    if shutil.which("etcd") is None:
        pytest.skip("etcd is not installed")
    cluster = LocalCluster(tmp_path_factory.mktemp("etcd"))
    run_recell("cluster", "init", "--dir", cluster.path, "--etcd", "--workers", 0)
    try:
        start_members(cluster)
        yield cluster
    finally:
        cluster.destroy()


@pytest.fixture(params=["sqlite", "etcd"])
def open_client(request, tmp_path, monkeypatch):
    monkeypatch.setattr("recell.cluster.coordinator_etcd.PAGE_SIZE", 1)
    config = CoordinatorConfig(path=str(tmp_path / "coordinator.sqlite"))
    if request.param == "etcd":
        config = request.getfixturevalue("etcd_cluster").config.coordinator
    cluster_id = uuid.uuid4().hex
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(open_coordinator(config, cluster_id)))


@run_async
async def test_conditions_guard_every_write(open_client):
    coordinator = open_client()
    created = await coordinator.transact({"a": 0}, {"a": b"1", "b": b""})
    assert await coordinator.transact({"a": 0}, {"a": b"2"}) is None
    assert await coordinator.transact({"a": created.revision, "b": 0}, {"a": None, "c": b"3"}) is None
    assert await coordinator.transact({"absent": created.revision}, {}) is None
    assert await coordinator.transact({"a": created.revision}, {}) is not None
    expected = {"a": Record(b"1", created.revision), "b": Record(b"", created.revision)}
    assert (await open_client().read("")).records == expected


@run_async
async def test_recreated_key_has_a_new_revision(open_client):
    coordinator = open_client()
    created = await coordinator.transact({}, {"a": b"1"})
    await coordinator.transact({}, {"a": None})
    assert (await coordinator.transact({"a": 0}, {"a": b"1"})).revision > created.revision
    assert await coordinator.transact({"a": created.revision}, {"a": b"2"}) is None


@run_async
async def test_transaction_reads_its_own_writes_by_prefix(open_client):
    coordinator = open_client()
    await coordinator.transact(
        {}, dict.fromkeys(["ref/été", "ref/\0", "ref/old", "ref0", "pin/a", "z"], b"1")
    )
    snapshot = await coordinator.transact({}, {"ref/new": b"2", "ref/old": None}, ["ref/", "pin/", "ref/n"])
    assert list(snapshot.records) == ["pin/a", "ref/\0", "ref/new", "ref/été"]
    assert snapshot.get_revision("ref/new") == snapshot.revision


@run_async
async def test_concurrent_increments_are_serialized(open_client):
    async def increment_counters(coordinator):
        for _ in range(10):
            result = None
            while result is None:
                snapshot = await coordinator.read("")
                assert snapshot.get_value("a") == snapshot.get_value("b")
                value = b"%d" % (int(snapshot.get_value("a") or 0) + 1)
                result = await coordinator.transact(
                    {"a": snapshot.get_revision("a")}, {"a": value, "b": value}
                )

    await asyncio.gather(*(increment_counters(open_client()) for _ in range(4)))
    assert (await open_client().read("a")).get_value("a") == b"40"


@run_async
async def test_limits_apply_to_writes_but_not_to_reads(open_client):
    coordinator = open_client()
    keys = [str(index) for index in range(MAX_OPERATIONS)]
    assert await coordinator.transact(dict.fromkeys(keys, 0), dict.fromkeys(keys, b""))
    for key in keys[:6]:
        await coordinator.transact({}, {key: bytes(MAX_TRANSACTION_BYTES - 1)})
    assert len((await coordinator.read("")).records) == MAX_OPERATIONS
    for writes in (dict.fromkeys([*keys, "extra"], b""), {"a": bytes(MAX_TRANSACTION_BYTES)}):
        with pytest.raises(LimitExceededError):
            await coordinator.transact({}, writes)


@run_async
async def test_etcd_refuses_a_credential_from_the_cluster_ca(etcd_cluster):
    config = etcd_cluster.config
    coordinator = open_coordinator(replace(config.coordinator, credential=config.credential), "refused")
    with contextlib.closing(coordinator), pytest.raises(ClusterUnavailableError):
        await coordinator.read("")


@run_async
async def test_paused_child_that_holds_the_write_lock_is_killed(tmp_path):
    path = tmp_path / "coordinator.sqlite"
    code = (
        "import os, signal, sqlite3, sys\ndatabase = sqlite3.connect(sys.argv[-1], uri=True)\n"
        "database.execute('BEGIN IMMEDIATE')\nos.kill(os.getpid(), signal.SIGSTOP)"
    )
    with contextlib.closing(open_coordinator(CoordinatorConfig(path=str(path)), "")) as coordinator:
        child = subprocess.Popen([sys.executable, "-P", "-S", "-c", code, f"{path.as_uri()}?mode=rw"])
        try:
            os.waitpid(child.pid, os.WUNTRACED)
            with pytest.raises(ClusterUnavailableError, match="locked"):
                await coordinator.transact({}, {"a": b"1"})
            assert await coordinator.transact({"a": 0}, {"a": b"1"})
        finally:
            child.kill()
            child.wait()


def test_space_alarm_of_etcd_does_not_outlast_its_cause(etcd_cluster):
    config = etcd_cluster.config
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 1}
    assert call_gateway(config, config.etcd_nodes[0], "maintenance/alarm", alarm)
    with contextlib.closing(open_coordinator(config.coordinator, "alarm")) as coordinator:
        with pytest.raises(ClusterUnavailableError, match="ETCD_QUOTA_BACKEND_BYTES"):
            asyncio.run(coordinator.transact({}, {"a": b"1"}))
        assert asyncio.run(coordinator.transact({}, {"a": b"1"}))


def test_doctor_reports_the_space_alarm_of_etcd(etcd_cluster):
    config = etcd_cluster.config
    assert not list(check_etcd_writes(config))
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 1}
    assert call_gateway(config, config.etcd_nodes[0], "maintenance/alarm", alarm)
    assert "ETCD_QUOTA_BACKEND_BYTES" in str(list(check_etcd_writes(config)))


@pytest.mark.xfail(strict=True, raises=ClusterUnavailableError, reason="only a stopped child is killed")
def test_frozen_child_that_holds_the_write_lock_is_killed(tmp_path):
    path = tmp_path / "coordinator.sqlite"
    # A process that a cgroup has frozen does not have the state "stopped" either.
    code = (
        "import signal, sqlite3, sys\ndatabase = sqlite3.connect(sys.argv[-1], uri=True)\n"
        "database.execute('BEGIN IMMEDIATE')\nprint(flush=True)\nsignal.pause()"
    )
    command = [sys.executable, "-P", "-S", "-c", code, f"{path.as_uri()}?mode=rw"]
    with (
        contextlib.closing(open_coordinator(CoordinatorConfig(path=str(path)), "")) as coordinator,
        subprocess.Popen(command, stdout=subprocess.PIPE) as child,
    ):
        try:
            child.stdout.readline()
            with pytest.raises(ClusterUnavailableError, match="locked"):
                asyncio.run(coordinator.transact({}, {"a": b"1"}))
            assert asyncio.run(coordinator.transact({}, {"a": b"1"}))
        finally:
            child.kill()


def test_etcd_keeps_records_when_each_disk_is_replaced_in_turn(etcd_cluster):
    def write_record(key):
        with contextlib.suppress(ClusterUnavailableError):
            return asyncio.run(coordinator.transact({}, {key: b"saved"}))

    with contextlib.closing(open_coordinator(etcd_cluster.config.coordinator, "failover")) as coordinator:
        for member_id in MEMBER_IDS:
            etcd_cluster.kill_nodes(member_id)
            shutil.rmtree(etcd_cluster.get_data_directory(member_id))
            wait_until(lambda key=member_id: write_record(key))
            start_members(etcd_cluster)
        assert list(asyncio.run(coordinator.read("")).records) == MEMBER_IDS
