"""Uploads blobs while tasks keep running."""

import asyncio
import itertools
import os
from collections.abc import Awaitable, Iterator

from recell.cluster.concurrency import Notifier, run_concurrently
from recell.cluster.content_client import BATCH_CHUNK_COUNT, MIN_LARGE_BATCH_SIZE
from recell.cluster.pipeline import map_concurrently
from recell.cluster.store_client import StoreClient
from recell.execution.worker.disk_cache import CacheFile
from recell.formats.batches import split_by_length
from recell.formats.blob import Blob, encode_blob
from recell.formats.digest import Digest
from recell.formats.errors import ClusterUnavailableError, CorruptDataError

MAX_PENDING_SIZE = 64 * 1024 * 1024


class Uploader:
    """`trusts_files` is false once a file has damaged a result. Later results avoid the disk."""

    def __init__(self, store: StoreClient) -> None:
        self.trusts_files = True
        self._store = store
        self._pending_size = 0
        self._upload_finished = Notifier()

    @property
    def is_saturated(self) -> bool:
        return self._pending_size >= MAX_PENDING_SIZE

    async def start_upload(self, blobs: list[Blob]) -> asyncio.Task[None]:
        """Wait until the uploader is not saturated. The returned task ends when `blobs` are durable."""
        blobs = list({blob.digest: blob for blob in blobs}.values())
        size = sum(len(blob.data) for blob in blobs)
        await self._wait_for_capacity()
        return self._start_task(self._upload_blobs(blobs, size), size)

    async def start_file_upload(self, file: CacheFile, parents: list[Blob]) -> asyncio.Task[None]:
        """As `start_upload`, for the chunks in `file` and their `parents`. May raise OSError."""
        await self._wait_for_capacity()
        size = sum(extent.size for extent in file.extents.values())
        return self._start_task(self._upload_file(file, os.open(file.path, os.O_RDONLY), parents), size)

    async def _wait_for_capacity(self) -> None:
        while self.is_saturated:
            await self._upload_finished.wait()

    def _start_task(self, upload: Awaitable[None], size: int) -> asyncio.Task[None]:
        async def run_upload() -> None:
            try:
                await upload
            finally:
                self._pending_size -= size
                self._upload_finished.notify_all()

        self._pending_size += size
        return asyncio.create_task(run_upload())

    async def _upload_blobs(self, blobs: list[Blob], size: int) -> None:
        if size >= MIN_LARGE_BATCH_SIZE * len(blobs):
            missing = set(await self._store.confirm_blobs([blob.digest for blob in blobs]))
            blobs = [blob for blob in blobs if blob.digest in missing]
        await self._store.put_blobs(blobs)

    def _split_by_primary(self, digests: list[Digest]) -> Iterator[list[Digest]]:
        """Yield batches for one store node each, in rotation. A node's cost is largely per message."""
        groups: dict[str | None, list[Digest]] = {}
        for digest, address in zip(digests, self._store.get_primaries(digests), strict=True):
            groups.setdefault(address, []).append(digest)
        for batches in itertools.zip_longest(
            *(split_by_length(item, BATCH_CHUNK_COUNT) for item in groups.values())
        ):
            yield from filter(None, batches)

    async def _upload_file(self, file: CacheFile, descriptor: int, parents: list[Blob]) -> None:
        """The task process hashed the result in memory, so the store refuses what the disk has changed."""

        async def upload_batch(digests: list[Digest]) -> None:
            blobs = (encode_blob(file.read_node(descriptor, indexes[digest])) for digest in digests)
            await self._store.put_blobs(await asyncio.to_thread(list, blobs))

        async def upload_chunks() -> None:
            missing = await self._store.confirm_blobs(list(indexes))
            async for _ in map_concurrently(upload_batch, self._split_by_primary(missing)):
                pass

        indexes = {extent.digest: index for index, extent in file.extents.items()}
        try:
            await run_concurrently([upload_chunks(), self._store.put_blobs(parents)])
        except (OSError, CorruptDataError) as error:
            self.trusts_files = False
            # This error makes the tasks run again instead of failing.
            raise ClusterUnavailableError(f"the result in {file.path} is damaged: {error}") from error
        finally:
            os.close(descriptor)
