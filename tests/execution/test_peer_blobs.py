"""Workers fetch a popular blob from each other, and never depend on each other for it."""

import asyncio
import contextlib
import os
from collections import Counter

import pytest
from msgspec.structs import replace

from recell.cluster.store_client import StoreClient
from recell.execution.blob_tracker import DIRECT_READER_COUNT, FAN_OUT, TREE_LIFETIME, BlobTracker
from recell.execution.protocol import GET_PEER_BLOBS
from recell.execution.worker.peer_blobs import PeerBlobs
from recell.formats.blob import create_node, encode_blob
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
