import asyncio
import re

import msgspec
import pytest
from msgspec.structs import replace

from recell.cluster import store_client, store_messages
from recell.cluster.gc.guard import GC_STATE_KEY, GcState
from recell.cluster.replication import backfill, backup, outliers, primary, reconciler
from recell.formats.blob import create_node, encode_blob
from recell.formats.entry import DIGEST_ONLY, Entry, EntryKind, make_key
from recell.formats.errors import (
    ClusterError,
    ClusterUnavailableError,
    InvalidInputError,
    SessionExpiredError,
)
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import get_time, simulated, wait_until
from tests.support.simulation.scenarios import FIRST_ENTRY, KEY, SECOND_ENTRY
from tests.support.simulation.store_workload import check_replicas_equal, create_blob, create_key


@simulated
async def test_entries_keep_their_order_and_one_result_per_variant():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        other = Entry(b"other", b"third")
        results = await client.publish([(KEY, FIRST_ENTRY), (KEY, SECOND_ENTRY), (KEY, other)])
        assert results == [[FIRST_ENTRY, other]] * 3
        assert await client.discard([(KEY, SECOND_ENTRY)]) == [[FIRST_ENTRY, other]]
        assert await client.replace([(KEY, FIRST_ENTRY, SECOND_ENTRY)]) == [[SECOND_ENTRY, other]]
        assert await client.discard([(KEY, SECOND_ENTRY), (KEY, other)]) == [[], []]
        assert await client.lookup([KEY]) == [[]]
        assert await client.lookup([]) == []


@pytest.mark.parametrize(
    ("keys", "is_provisional", "needs_backup"),
    [
        ([make_key(EntryKind.TASK, bytes(32))], True, False),
        ([make_key(EntryKind.TASK, bytes(32))], False, True),
        ([make_key(EntryKind.RETIRED, bytes(32))], True, True),
        ([make_key(EntryKind.TASK, bytes(32)), make_key(EntryKind.TASK, bytes(31) + b"1")], True, True),
    ],
)
@simulated
async def test_only_a_provisional_miss_of_tasks_needs_no_backup(keys, is_provisional, needs_backup):
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        await client.publish([(key, FIRST_ENTRY) for key in keys[1:]])
        assert len({client.get_primary(key) for key in keys}) == 1
        cluster.get_replicas(keys[0])[1].crash(is_silent=True)
        lookup = asyncio.create_task(client.lookup(keys, is_provisional=is_provisional))
        await asyncio.sleep(0.3)
        assert lookup.done() != needs_backup
        assert await lookup == [[], [FIRST_ENTRY]][: len(keys)]


@simulated
async def test_full_entry_replaces_a_digest_only_entry():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        flagged = replace(FIRST_ENTRY, flags=DIGEST_ONLY)
        await client.publish([(KEY, flagged)])
        assert await client.publish([(KEY, replace(SECOND_ENTRY, flags=DIGEST_ONLY))]) == [[flagged]]
        assert await client.publish([(KEY, SECOND_ENTRY), (KEY, FIRST_ENTRY)]) == [[SECOND_ENTRY]] * 2


@simulated
async def test_get_children_distinguishes_leaves_from_missing_blobs():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        leaf = create_blob(cluster.random)
        parent = encode_blob(create_node(b"parent", leaf.digest))
        await client.put_blobs([leaf, parent])
        assert await client.get_children([parent.digest, leaf.digest, bytes(32)]) == [leaf.digest, b"", None]


@pytest.mark.parametrize("can_evict", [True, False])
@simulated
async def test_results_keep_their_order_across_batches_pages_and_an_empty_disk(monkeypatch, can_evict):
    """The refilled disk's median latency equals MIN_SLOW_LATENCY, so its eviction is a matter of chance."""
    monkeypatch.setattr(store_client, "MAX_BATCH_SIZE", 7)
    monkeypatch.setattr(backfill, "PAGE_SIZE", 5)
    if not can_evict:  # The whole backfill then runs on the slow disk.
        monkeypatch.setattr(outliers, "MIN_SLOW_LATENCY", 1.0)
    for module in (store_messages, backup, primary, reconciler):
        monkeypatch.setattr(module, "BLOB_BATCH_BYTES", 300)
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        keys = [create_key(cluster.random) for _ in range(300)]
        blobs = [create_blob(cluster.random) for _ in range(300)]
        await client.publish([(key, Entry(b"", key)) for key in keys])
        await client.put_blobs(blobs[::2])
        node = cluster.nodes["store-1"]
        node.crash()
        node.disk, node.disk_delay = cluster.create_disk(), 0.1
        node.start()
        expected_blobs = [None if index % 2 else blob for index, blob in enumerate(blobs)]
        assert await client.get_blobs([blob.digest for blob in blobs] * 2) == expected_blobs * 2
        assert await client.lookup(keys[:50]) == [[Entry(b"", key)] for key in keys[:50]]
        if can_evict:
            await wait_until(lambda: cluster.placement.is_clean, timeout=120)
            assert cluster.placement.members[node.id].is_up or node.id in cluster.placement.probations
            check_replicas_equal(cluster)
            assert await client.lookup(keys) == [[Entry(b"", key)] for key in keys]
            node.end_slowness()
        await cluster.wait_until_stable()
        check_replicas_equal(cluster)
        assert await client.lookup(keys) == [[Entry(b"", key)] for key in keys]


@simulated
async def test_invalid_requests_are_refused():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        with pytest.raises(InvalidInputError, match="has 34 bytes; expected 33"):
            await client.lookup([b"\1" + KEY])
        with pytest.raises(InvalidInputError, match="unknown kind 200"):
            await client.publish([(bytes([200]) + bytes(32), FIRST_ENTRY)])
        with pytest.raises(InvalidInputError, match="unknown kind 200"):
            await client.lookup([bytes([200]) + bytes(32)])
        with pytest.raises(InvalidInputError, match="variant"):
            await client.replace([(KEY, FIRST_ENTRY, Entry(b"other", b""))])


@simulated
async def test_expired_session_is_refused_until_the_callback_renews_it():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        state = msgspec.msgpack.encode(GcState(epoch=5, horizon=5))
        cluster.coordinator_state.apply_transaction({}, {GC_STATE_KEY: state}, ())
        client.gc_epoch = 5
        await client.publish([(KEY, FIRST_ENTRY)])
        client.gc_epoch = 4
        with pytest.raises(SessionExpiredError):
            await client.lookup([KEY])

        async def renew_session():
            client.gc_epoch = 5

        client.on_session_expired = renew_session
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]


@simulated
async def test_new_client_waits_for_a_restart_and_reports_a_stopped_cluster(caplog):
    async with SimulatedCluster() as cluster:
        for node in cluster.nodes.values():
            node.crash()
        start_time, connection = get_time(), asyncio.create_task(cluster.connect_client())
        await asyncio.sleep(4)
        assert re.search(r"waiting up to 120 s for a store node \(store-.*connection refused", caplog.text)
        with pytest.raises(ClusterUnavailableError, match=r"unreachable \(store-.*connection refused"):
            await connection
        assert get_time() - start_time < 121
        connection = asyncio.create_task(cluster.connect_client())
        await asyncio.sleep(60)
        await cluster.recover()
        assert await (await connection).lookup([KEY]) == [[]]


@simulated
async def test_close_ends_retries():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        for node in cluster.nodes.values():
            node.crash()
        lookup = asyncio.create_task(client.lookup([KEY]))
        await asyncio.sleep(3)
        client.close()
        with pytest.raises(ClusterError, match="client is closed"):
            await lookup
