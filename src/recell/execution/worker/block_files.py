"""Files in which one task leaves a block for a later task on the same worker (client/dask/block_cache.py).

The later task may run elsewhere, or have a saved result, so a file expires. When the space is used up, new
files are refused instead of evicting old ones: blocks are needed in the order of their creation, so each
would be evicted just before its use.
"""

import asyncio

from recell.execution.worker.disk_cache import CacheFile, DiskCache
from recell.formats.digest import Digest

LIFETIME = 120.0
MAX_CACHE_FRACTION = 1 / 8


class BlockFiles:
    """The files count against the capacity of `disk`. Their readers verify them."""

    def __init__(self, disk: DiskCache) -> None:
        self._disk = disk
        self._size = 0
        self._entries: dict[Digest, tuple[CacheFile, int, asyncio.TimerHandle]] = {}

    async def create_file(self, digest: Digest, size: int) -> CacheFile | None:
        """Return a file for the caller to write, unless one exists or `size` bytes do not fit."""
        if not self._can_add_file(digest, size):
            return None
        file = await self._disk.create_file(size)
        if file is None or not self._can_add_file(digest, size):
            return None
        timer = asyncio.get_running_loop().call_later(LIFETIME, self.take_file, digest)
        self._entries[digest] = file, size, timer
        self._size += size
        return file

    def take_file(self, digest: Digest) -> CacheFile | None:
        """Return the file of `digest`, which is deleted with the caller's reference."""
        if digest not in self._entries:
            return None
        file, size, timer = self._entries.pop(digest)
        timer.cancel()
        self._size -= size
        return file

    def _can_add_file(self, digest: Digest, size: int) -> bool:
        return digest not in self._entries and self._size + size <= self._disk.capacity * MAX_CACHE_FRACTION
