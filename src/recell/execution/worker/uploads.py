"""Uploads blobs while tasks keep running."""

import asyncio

from recell.cluster.concurrency import Notifier
from recell.cluster.content_client import MIN_LARGE_BATCH_SIZE, BlobStore
from recell.formats.blob import Blob

MAX_PENDING_SIZE = 64 * 1024 * 1024


class Uploader:
    def __init__(self, store: BlobStore) -> None:
        self._store = store
        self._pending_size = 0
        self._upload_finished = Notifier()

    @property
    def is_saturated(self) -> bool:
        return self._pending_size >= MAX_PENDING_SIZE

    async def start_upload(self, blobs: list[Blob]) -> asyncio.Task[None]:
        """Wait until the uploader is not saturated. The returned task ends when `blobs` are durable."""
        while self.is_saturated:
            await self._upload_finished.wait()
        blobs = list({blob.digest: blob for blob in blobs}.values())
        size = sum(len(blob.data) for blob in blobs)
        self._pending_size += size
        return asyncio.create_task(self._upload_blobs(blobs, size))

    async def _upload_blobs(self, blobs: list[Blob], size: int) -> None:
        try:
            if size >= MIN_LARGE_BATCH_SIZE * len(blobs):
                missing = set(await self._store.confirm_blobs([blob.digest for blob in blobs]))
                blobs = [blob for blob in blobs if blob.digest in missing]
            await self._store.put_blobs(blobs)
        finally:
            self._pending_size -= size
            self._upload_finished.notify_all()
