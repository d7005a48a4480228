"""Fetches popular blobs from other workers, and serves them to others.

Sharing a blob costs a request to its tracker and a copy in memory, and most contents have one reader.
A worker therefore first asks once whether a content is popular, and otherwise reads its blobs from the store.
"""

import asyncio
import contextlib
import itertools
from collections import Counter, OrderedDict

from recell.cluster.concurrency import run_concurrently
from recell.cluster.store_client import StoreClient
from recell.execution.protocol import FIND_SOURCES, GET_PEER_BLOBS, FindSourcesRequest
from recell.formats.blob import Blob, decode_blob
from recell.formats.content import Content
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import ClusterUnavailableError, RecellError
from recell.rpc.connection import Connection
from recell.rpc.pool import ConnectionPool

CACHE_SIZE = 128 * 1024 * 1024
PEER_TIMEOUT = 2.0
# A blob's primary names the peers. If it is slow or lost, the other replica can still serve the blob.
TRACKER_TIMEOUT = 0.5


class PeerBlobs:
    """A BlobStore. A peer that is slow, down or wrong costs at most PEER_TIMEOUT."""

    def __init__(self, store: StoreClient, address: str, counters: Counter[str]) -> None:
        self.confirm_blobs, self.put_blobs = store.confirm_blobs, store.put_blobs
        self._store = store
        self._address = address
        self._counters = counters
        self._pool = ConnectionPool(store.config.credential, server_roles=None)
        self._cache: OrderedDict[Digest, Blob] = OrderedDict()
        self._cache_size = 0
        self._arrivals: dict[Digest, asyncio.Event] = {}

    async def select_popular(self, contents: list[Content]) -> list[Content]:
        """Count this worker as a reader of `contents`, and return those that many have just read."""
        names = list(map(hash_parts, contents))  # The digest of a content is that of its root blob.
        sources = await self._store.route_items(names, names, self._find_sources, allow_readers=True)
        return list(itertools.compress(contents, sources))

    async def get_blobs(self, digests: list[Digest]) -> list[Blob | None]:
        found = {digest: self._cache[digest] for digest in digests if digest in self._cache}
        self._counters["local_blobs_total"] += len(found)
        if absent := [digest for digest in digests if digest not in found]:
            found |= await self._download_blobs(absent)
        return list(map(found.get, digests))

    async def serve_blobs(self, digests: list[Digest], peer: Connection) -> list[Blob]:
        """Return those of `digests` that are cached, after waiting for the ones being fetched."""
        for arrival in {self._arrivals[digest] for digest in digests if digest in self._arrivals}:
            await arrival.wait()
        return [self._cache[digest] for digest in self._cache.keys() & digests]

    def close(self) -> None:
        self._pool.close()

    async def _download_blobs(self, digests: list[Digest]) -> dict[Digest, Blob]:
        arrival = asyncio.Event()
        self._arrivals.update(dict.fromkeys(digests, arrival))
        found: dict[Digest, Blob] = {}
        try:
            by_source: dict[str, list[Digest]] = {}
            sources = await self._store.route_items(digests, digests, self._find_sources, allow_readers=True)
            for digest, source in zip(digests, sources, strict=True):
                by_source.setdefault(source, []).append(digest)
            await run_concurrently(self._fetch_blobs(*item, found) for item in by_source.items())
            self._cache_blobs(found)
        finally:
            arrival.set()
            for digest in digests:
                self._arrivals.pop(digest, None)
        return found

    async def _find_sources(self, address: str, digests: list[Digest]) -> list[str]:
        request = FindSourcesRequest(self._address, digests)
        try:
            return await self._store.connections.call(address, FIND_SOURCES, request, TRACKER_TIMEOUT)
        except ClusterUnavailableError:
            return [""] * len(digests)

    async def _fetch_blobs(self, source: str, digests: list[Digest], found: dict[Digest, Blob]) -> None:
        if source:
            with contextlib.suppress(RecellError):
                blobs = await self._pool.call(source, GET_PEER_BLOBS, digests, PEER_TIMEOUT)
                await asyncio.to_thread(list, map(decode_blob, blobs))
                found.update((blob.digest, blob) for blob in blobs)
                self._counters["peer_blobs_total"] += len(blobs)
        if absent := [digest for digest in digests if digest not in found]:
            found.update((blob.digest, blob) for blob in await self._store.get_blobs(absent) if blob)

    def _cache_blobs(self, blobs: dict[Digest, Blob]) -> None:
        for digest in blobs.keys() - self._cache.keys():
            self._cache[digest] = blobs[digest]
            self._cache_size += len(blobs[digest].data)
        while self._cache_size > CACHE_SIZE:
            self._cache_size -= len(self._cache.popitem(last=False)[1].data)
