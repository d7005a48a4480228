"""Small inputs that travel with a proxy's leases.

A task that reduces 40 small results would request them from nearly every store node. A proxy reads those of
many tasks with one request per node, unless it still has them from the reports that it forwarded. This is
only an optimization: a worker verifies what it receives, and reads everything else from the store.
"""

import asyncio
import contextlib
from collections import OrderedDict, defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from recell.cluster.concurrency import run_concurrently
from recell.cluster.pipeline import map_concurrently
from recell.cluster.store_client import StoreClient
from recell.cluster.store_messages import measure_blob
from recell.execution.messages import Call
from recell.execution.protocol import Lease
from recell.formats.arguments import list_stored_contents
from recell.formats.batches import split_by_length, split_by_size
from recell.formats.blob import Blob
from recell.formats.content import Content, get_roots, get_size
from recell.formats.digest import Digest
from recell.formats.errors import RecellError

# A larger content costs more to copy through a proxy than to request.
MAX_ATTACHED_CONTENT_SIZE = 48 * 1024
# The limit for one lease or report.
MAX_ATTACHED_SIZE = 4 * 2**20
CACHE_SIZE = 64 * 2**20
PREFETCH_TIMEOUT = 1.0
# A node paces a read of more blobs like an export's (BLOBS_PER_READ_STEP), which can exceed the timeout.
PREFETCH_BATCH_SIZE = 64
_ENTRY_OVERHEAD = 400


def list_small_inputs(calls: Iterable[Call]) -> list[Content]:
    contents = list_stored_contents([argument for call in calls for argument in call.arguments])
    return [content for content in dict.fromkeys(contents) if get_size(content) <= MAX_ATTACHED_CONTENT_SIZE]


class AttachmentCache:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self._blobs: OrderedDict[Digest, Blob] = OrderedDict()
        self._size = 0

    def add_blobs(self, blobs: Iterable[Blob]) -> None:
        for blob in blobs:
            if blob.digest not in self._blobs:
                # Copied, because the data would keep the whole message that it came in alive.
                self._blobs[blob.digest] = replace(blob, data=memoryview(bytes(blob.data)))
                self._size += measure_blob(blob) + _ENTRY_OVERHEAD
        while self._size > CACHE_SIZE:
            self._size -= measure_blob(self._blobs.popitem(last=False)[1]) + _ENTRY_OVERHEAD

    async def prefetch_inputs(self, calls: Iterable[Call]) -> None:
        """Keep whatever arrives within PREFETCH_TIMEOUT, so that a late node costs only its own blobs."""

        async def fetch_batch(digests: list[Digest]) -> None:
            with contextlib.suppress(RecellError):
                self.add_blobs(filter(None, await self._client.get_blobs(digests)))

        contents: list[Content] = next(split_by_size(list_small_inputs(calls), get_size, CACHE_SIZE // 2), [])
        absent = [digest for digest in get_roots(contents) if digest not in self._blobs]
        digests_by_address = defaultdict(list)
        for address, digest in zip(self._client.get_primaries(absent), absent, strict=True):
            digests_by_address[address].append(digest)

        async def fetch_from_node(digests: list[Digest]) -> None:
            async for _ in map_concurrently(fetch_batch, split_by_length(digests, PREFETCH_BATCH_SIZE)):
                pass

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PREFETCH_TIMEOUT):
                await run_concurrently(map(fetch_from_node, digests_by_address.values()))

    def attach_inputs(self, lease: Lease) -> None:
        blobs = filter(None, map(self._blobs.get, get_roots(list_small_inputs(lease.calls))))
        lease.blobs = next(split_by_size(blobs, measure_blob, MAX_ATTACHED_SIZE), ())
