"""A store node whose event loop is busy stays up. One that is paused, or busy for good, does not."""

import asyncio
import threading
import time
from types import SimpleNamespace

import pytest

from recell.cluster.replication import busy_reports
from recell.cluster.replication.busy_reports import BUSY_PREFIX, REPORT_INTERVAL, BusyReporter
from recell.cluster.replication.failure_detector import MAX_BUSY_DURATION
from tests.cluster.replication.test_slow_nodes import create_cluster, list_down_nodes
from tests.support.simulation.coordinator import SimulatedCoordinator
from tests.support.simulation.loop import get_time, simulated


async def occupy_node(cluster, node, duration):
    """Pause `node` for `duration` seconds, and write the reports of its BusyReporter meanwhile."""
    coordinator = SimulatedCoordinator(cluster.coordinator_state, cluster.network, node.host)
    node.process.pause()
    end_time = get_time() + duration
    await asyncio.sleep(0.4)
    while get_time() < end_time:
        await asyncio.sleep(REPORT_INTERVAL)
        await coordinator.transact({}, {BUSY_PREFIX + node.id: b""})


def select_node(cluster, is_controller):
    return next(
        node for node in cluster.nodes.values() if (node is cluster.get_controller()) == is_controller
    )


@pytest.mark.parametrize("is_controller", [False, True])
@pytest.mark.parametrize("duration", [1.5, 3, 15])
@simulated
async def test_busy_node_causes_no_new_placement(is_controller, duration):
    async with create_cluster(4) as cluster:
        node, version = select_node(cluster, is_controller), cluster.placement.version
        await occupy_node(cluster, node, duration)
        node.process.resume()
        await asyncio.sleep(10)
        assert cluster.placement.version == version


@simulated
async def test_nodes_that_are_all_busy_cause_no_new_placement():
    async def occupy_and_resume(node, duration):
        await occupy_node(cluster, node, duration)
        node.process.resume()

    async with create_cluster(4) as cluster:
        version = cluster.placement.version
        await asyncio.gather(*map(occupy_and_resume, cluster.nodes.values(), [12, 3, 9, 6]))
        await asyncio.sleep(10)
        assert cluster.placement.version == version


@pytest.mark.parametrize("is_controller", [False, True])
@simulated
async def test_node_is_replaced_soon_after_its_reports_end(is_controller):
    async with create_cluster(4) as cluster:
        await occupy_node(cluster, node := select_node(cluster, is_controller), 5)
        await asyncio.sleep(3)
        assert list_down_nodes(cluster) == [node.id]


@simulated
async def test_node_in_an_endless_loop_is_replaced():
    async with create_cluster(4) as cluster:
        await occupy_node(cluster, node := select_node(cluster, False), MAX_BUSY_DURATION + 4)
        assert list_down_nodes(cluster) == [node.id]


@pytest.mark.parametrize("cpu_share", [1.0, 0.0])
def test_blocked_loop_is_reported_only_if_its_process_computes(monkeypatch, cpu_share):
    keys, sample_counter = [], threading.Semaphore(0)

    def get_cpu_time():
        sample_counter.release()
        return cpu_share * time.monotonic()

    async def record_write(conditions, writes):
        keys.extend(writes)

    async def block_loop():
        task = asyncio.create_task(BusyReporter(SimpleNamespace(transact=record_write), "store-0").run())
        await asyncio.sleep(0)
        for _ in range(8):
            assert sample_counter.acquire(timeout=60)
        task.cancel()

    monkeypatch.setattr(
        busy_reports, "time", SimpleNamespace(monotonic=time.monotonic, process_time=get_cpu_time)
    )
    asyncio.run(block_loop())
    assert set(keys) == ({BUSY_PREFIX + "store-0"} if cpu_share else set())
