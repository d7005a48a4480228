"""Finding corruption before a reader does, while another replica is still intact."""

import asyncio
from collections.abc import Mapping

from recell.formats.digest import Digest
from recell.storage.node_storage import AsyncStorage
from recell.storage.reads import UnreadableBlobsError
from recell.storage.rows import ALL_PREFIXES, Location
from recell.storage.scans import iterate_locations, iterate_records, split_reads

SCRUB_PERIOD = 7 * 86400.0
SLICE_COUNT = 4096
SCRUB_BYTES_PER_SECOND = 32e6

_PROGRESS_NAME = "scrub-slice"


async def find_corrupt_blobs(
    storage: AsyncStorage, locations: Mapping[Digest, Location], bytes_per_second: float = float("inf")
) -> list[Digest]:
    """Read the blobs at `locations`. Return those that are unreadable, or were dropped as corrupt."""
    corrupt_digests = []
    for digests in split_reads(locations):
        corrupt_digests += await _find_unreadable_blobs(storage, digests)
        corrupt_digests += [digest for digest in digests if digest in storage.engine.corrupt_digests]
        await storage.pacer.pause()
        await asyncio.sleep(sum(locations[digest].size for digest in digests) / bytes_per_second)
    return corrupt_digests


async def _find_unreadable_blobs(storage: AsyncStorage, digests: list[Digest]) -> list[Digest]:
    try:
        await storage.read_blobs(digests)
    except UnreadableBlobsError:
        return [
            item for item in digests if len(digests) == 1 or await _find_unreadable_blobs(storage, [item])
        ]
    return []


class Scrubber:
    """Reads all of a node's data once per SCRUB_PERIOD of uptime, in slices of the digest space."""

    def __init__(self, storage: AsyncStorage) -> None:
        self._storage = storage

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SCRUB_PERIOD / SLICE_COUNT)
            await self.scrub_next_slice()

    async def scrub_next_slice(self) -> None:
        engine = self._storage.engine
        slice_index = int(engine.get_metadata(_PROGRESS_NAME) or 0) % SLICE_COUNT
        slice_size = len(ALL_PREFIXES) // SLICE_COUNT
        prefixes = range(slice_index * slice_size, (slice_index + 1) * slice_size)
        async for _ in iterate_records(self._storage, prefixes):
            pass  # The index verifies each row that it reads.
        async for locations in iterate_locations(self._storage, prefixes):
            await find_corrupt_blobs(self._storage, locations, SCRUB_BYTES_PER_SECOND)
        engine.set_metadata(_PROGRESS_NAME, str(slice_index + 1).encode())
