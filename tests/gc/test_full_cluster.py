"""Each documented remedy for a full cluster ends with two copies, and with room for new work."""

import asyncio
import contextlib
import itertools

import pytest

from recell.cluster import store_service
from recell.cluster.replication import copy_space
from recell.formats.errors import StorageFullError
from recell.storage import compaction
from tests.cluster.replication.test_changed_disks import restart_with_disk
from tests.support.gc_simulation import SimulatedUser, create_gc_cluster
from tests.support.simulation.loop import simulated, wait_until
from tests.support.simulation.store_workload import check_replicas_equal, create_blob

RESERVE = 4 << 20
CAPACITY = 4 * RESERVE


@pytest.fixture(autouse=True)
def small_disks(monkeypatch):
    monkeypatch.setattr(store_service, "RESERVED_BYTES", RESERVE)
    monkeypatch.setattr(compaction, "MIN_FREE_BYTES", RESERVE // 64)
    monkeypatch.setattr("recell.cluster.replication.reconciler.BLOB_BATCH_BYTES", RESERVE // 16)
    monkeypatch.setattr("recell.cluster.replication.primary.SMALL_UPLOAD_SIZE", 10_000)
    monkeypatch.setattr("tests.support.gc_simulation.RESULT_SIZE", 100_000)


def set_capacity(disk, capacity):
    disk.get_free_bytes = lambda: capacity - disk.get_used_bytes()
    return disk


async def fill_cluster(cluster, user):
    """Return the checkpoint of each notebook that fitted, by name."""
    for node in cluster.nodes.values():
        set_capacity(node.disk, CAPACITY)
    checkpoints = {}
    with contextlib.suppress(StorageFullError):
        for index in itertools.count():
            checkpoints[str(index)] = await user.run_notebook(str(index), (2 * index, 2 * index + 1))
    assert len(checkpoints) > 4
    for node in cluster.nodes.values():
        set_capacity(node.disk, node.disk.get_used_bytes() + RESERVE * 2 // 3)
    return checkpoints


@pytest.mark.parametrize("is_node_down", [False, True])
@pytest.mark.parametrize("remedy", ["delete", "free space", "add nodes", "larger disks"])
@simulated
async def test_remedy_restores_two_copies_and_accepts_writes(remedy, is_node_down):
    async with create_gc_cluster(partition_count=12) as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoints = await fill_cluster(cluster, user)
        nodes = list(cluster.nodes.values())
        if is_node_down:
            nodes.pop().crash()
            await asyncio.sleep(30)
        if remedy == "delete":
            for name in list(checkpoints)[2:]:
                await user.catalog.prune(name, 0)
                del checkpoints[name]
        elif remedy == "free space":
            for node in nodes:
                set_capacity(node.disk, 4 * CAPACITY)
        elif remedy == "add nodes":
            for _ in range(3):
                cluster.add_node().start()
        else:
            if is_node_down:
                restart_with_disk(cluster.nodes["store-2"], cluster.create_disk())
                await cluster.wait_until_stable()
            for node in nodes:
                restart_with_disk(node, cluster.create_disk())
                await asyncio.sleep(1)
                await cluster.wait_until_stable()
        for _ in range(3):  # Each cycle returns the space of the partitions that have moved.
            await asyncio.sleep(30)
            await user.collect_garbage()
        await wait_until(lambda: cluster.placement.is_clean)
        assert cluster.placement.underreplicated_count == 0
        check_replicas_equal(cluster)
        for checkpoint in [*checkpoints.values(), await user.run_notebook("new", tuple(range(-4, 0)))]:
            await user.verify_checkpoint(checkpoint)


@pytest.mark.parametrize("is_disk_replaced", [False, True])
@simulated
async def test_node_of_a_full_cluster_catches_up_or_is_refilled(is_disk_replaced):
    async with create_gc_cluster(partition_count=12) as cluster:
        user = await SimulatedUser.connect(cluster)
        await fill_cluster(cluster, user)
        node = cluster.nodes["store-1"]
        node.crash()
        blobs = [create_blob(cluster.random, 3000) for _ in range(10)]
        for blob in blobs:  # Small uploads may use the reserve.
            await user.store.put_blobs([blob])
        disk = set_capacity(cluster.create_disk(), node.disk.get_used_bytes() + RESERVE // 2)
        restart_with_disk(node, disk if is_disk_replaced else node.disk)
        await asyncio.sleep(1)
        await cluster.wait_until_stable()
        check_replicas_equal(cluster)
        assert await user.store.get_blobs([blob.digest for blob in blobs]) == blobs


@simulated
async def test_short_outage_leaves_room_for_new_work():
    async with create_gc_cluster(partition_count=12) as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.run_notebook("old", tuple(range(400)))
        for node in cluster.nodes.values():  # A substitute would need half of what it has.
            set_capacity(node.disk, RESERVE + node.disk.get_used_bytes() * 4 // 3)
        cluster.nodes["store-2"].crash()
        await asyncio.sleep(120)
        assert not cluster.placement.is_clean
        await user.verify_checkpoint(await user.run_notebook("new", (-1, -2)))
        await asyncio.sleep(copy_space.SHORT_OUTAGE_DURATION)
        assert cluster.nodes["store-0"].disk.get_free_bytes() < RESERVE
