"""Workers fetch a popular blob from each other, and never depend on each other for it."""

import asyncio
import contextlib
import os
from collections import Counter

import pytest
from msgspec.structs import replace

from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.execution.blob_tracker import DIRECT_READER_COUNT, FAN_OUT, TREE_LIFETIME, BlobTracker
from recell.execution.protocol import GET_PEER_BLOBS, MIN_CACHED_SIZE
from recell.execution.worker.disk_cache import DiskCache
from recell.execution.worker.input_cache import InputCache
from recell.execution.worker.peer_blobs import PeerBlobs
from recell.formats.blob import create_node, encode_blob
from recell.formats.content import Payload, get_digest
from recell.rpc.server import Server


def test_tracker_bounds_the_load_on_every_source():
    tracker = BlobTracker()
    loads = Counter(tracker.assign_sources([b"digest"], f"worker-{index}", 0)[0] for index in range(1000))
    assert loads.pop("") == DIRECT_READER_COUNT
    assert max(loads.values()) == FAN_OUT
    assert tracker.assign_sources([b"digest"], "late", TREE_LIFETIME + 1) == [""]


@pytest.mark.parametrize(("peer_state", "peer_blob_count"), [("healthy", 1), ("corrupt", 0), ("down", 0)])
def test_late_reader_gets_the_verified_blob(cluster, peer_state, peer_blob_count):
    blob = encode_blob(create_node(os.urandom(1000)))
    counters = Counter()

    async def fetch_blob():
        with (
            contextlib.closing(await StoreClient.connect(cluster.config)) as store,
            contextlib.closing(Server(cluster.config.credential)) as server,
            contextlib.closing(PeerBlobs(store, "late reader", counters)) as reader,
        ):
            await store.put_blobs([blob])
            address = await server.start("127.0.0.1:0")
            for _ in range(DIRECT_READER_COUNT):
                peer = PeerBlobs(store, address, Counter())
                server.register(GET_PEER_BLOBS, peer.serve_blobs)
                await peer.get_blobs([blob.digest])
            if peer_state == "corrupt":
                server.register(GET_PEER_BLOBS, lambda *_: [replace(blob, data=memoryview(bytes(1000)))])
            elif peer_state == "down":
                server.close()
            return await reader.get_blobs([blob.digest])

    assert asyncio.run(fetch_blob()) == [blob]
    assert counters["peer_blobs_total"] == peer_blob_count


def test_only_a_popular_content_is_kept_for_other_workers(cluster, tmp_path, monkeypatch):
    async def find_sources(self, address, digests):
        return tracker.assign_sources(digests, self._address, now=0)

    tracker = BlobTracker()
    monkeypatch.setattr(PeerBlobs, "_find_sources", find_sources)
    monkeypatch.setattr("recell.execution.worker.peer_blobs.PEER_TIMEOUT", None)
    counters = [Counter() for _ in range(2 * DIRECT_READER_COUNT + 1)]

    async def list_serving_workers():
        is_serving = []
        with contextlib.ExitStack() as stack:
            store = stack.enter_context(contextlib.closing(await StoreClient.connect(cluster.config)))
            [content] = await ContentClient(store).put([Payload([os.urandom(MIN_CACHED_SIZE)])])
            for counter in counters:
                server = stack.enter_context(contextlib.closing(Server(cluster.config.credential)))
                peers = PeerBlobs(store, await server.start("127.0.0.1:0"), counter)
                stack.callback(peers.close)
                server.register(GET_PEER_BLOBS, peers.serve_blobs)
                clients = ContentClient(store), ContentClient(peers)
                cache = InputCache(*clients, peers.select_popular, DiskCache(str(tmp_path), 0), counter)
                await cache.get_in_memory(content)
                is_serving.append(bool(await peers.serve_blobs([get_digest(content)], None)))
        return is_serving

    expected = [False] * DIRECT_READER_COUNT + [True] * (DIRECT_READER_COUNT + 1)
    assert asyncio.run(list_serving_workers()) == expected
    assert [counter["peer_blobs_total"] for counter in counters] == [0] * 2 * DIRECT_READER_COUNT + [1]
