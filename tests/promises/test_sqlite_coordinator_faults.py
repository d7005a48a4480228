"""Pauses and kills of the processes that share a SQLite coordinator."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys

import psutil
import pytest

from recell.cluster.coordinator_sqlite import SqliteCoordinator
from recell.formats.errors import ClusterUnavailableError
from tests.support.cluster import wait_until

PAUSE_COUNT = 30
# Requests and responses exceed a pipe's capacity, so pauses also interrupt their transfer.
WRITER_SOURCE = """
import asyncio, sys
from recell.cluster.coordinator_sqlite import SqliteCoordinator
coordinator = SqliteCoordinator(sys.argv[1])
while True:
    asyncio.run(coordinator.transact({}, {"writer": bytes(200_000)}, ["writer"]))
"""


@pytest.fixture
def path(tmp_path):
    return tmp_path / "name with ?#%20.sqlite"


@pytest.fixture
def coordinator(path):
    with contextlib.closing(SqliteCoordinator(str(path))) as coordinator:
        yield coordinator


@pytest.fixture
def writer(path, coordinator):
    with subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, path], start_new_session=True) as process:
        yield process
        process.kill()


def wait_for_write(coordinator):
    revision = asyncio.run(coordinator.read()).revision
    wait_until(lambda: asyncio.run(coordinator.read()).revision > revision)


def find_child(parent_pid, path):
    children = psutil.Process(parent_pid).children()
    (child,) = (item for item in children if is_alive(item) and path.as_uri() in " ".join(item.cmdline()))
    return child


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def test_paused_writer_does_not_block_other_writers(coordinator, writer):
    for _ in range(PAUSE_COUNT):
        wait_for_write(coordinator)
        os.killpg(writer.pid, signal.SIGSTOP)
        assert asyncio.run(coordinator.transact({}, {"other": b"1"}))
        os.killpg(writer.pid, signal.SIGCONT)


def test_child_exits_when_its_parent_is_killed(path, coordinator, writer):
    wait_for_write(coordinator)
    child = find_child(writer.pid, path)
    writer.kill()
    wait_until(lambda: not is_alive(child))


def test_killed_child_is_replaced(path, coordinator):
    asyncio.run(coordinator.transact({}, {"a": b"1"}))
    child = find_child(os.getpid(), path)
    child.kill()
    wait_until(lambda: not is_alive(child))
    with pytest.raises(ClusterUnavailableError):
        asyncio.run(coordinator.read("a"))
    assert asyncio.run(coordinator.read("a")).get_value("a") == b"1"


def test_new_child_does_not_recreate_a_deleted_database(path, coordinator):
    find_child(os.getpid(), path).kill()
    path.unlink()
    for message in ("coordinator process", "unable to open"):
        with pytest.raises(ClusterUnavailableError, match=message):
            asyncio.run(coordinator.read(""))
    assert not path.exists()
