"""Random access to a bundle's blobs and entries, with no cluster."""

import asyncio
import collections
import functools
import random
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

import msgspec

from recell.bundle.errors import InvalidBundleError
from recell.bundle.location import MAX_REQUEST_COUNT, MAX_UNLISTED_COUNT, BundleLocation
from recell.bundle.manifest import Extent, read_extent, read_manifest
from recell.bundle.packs import Record, read_records
from recell.bundle.table_of_contents import get_shard_index, parse_shard
from recell.cluster.content_client import ContentClient
from recell.cluster.pipeline import map_concurrently
from recell.formats.blob import Blob
from recell.formats.checkpoint import IndexedEntry
from recell.formats.digest import Digest

T = TypeVar("T")
R = TypeVar("R")

_LISTING_PAGE_SIZE = 1000
_MAX_CACHED_SHARDS = 128
# Reading a gap this large costs less than another request.
_MAX_GAP_SIZE = 128 * 1024

_request_pool = ThreadPoolExecutor(MAX_REQUEST_COUNT, "recell-bundle")


class BundleReader:
    """Construction blocks while the manifest is read. `contents` reads verified contents of the bundle."""

    def __init__(self, url: str, expected_digest: str | None = None) -> None:
        self.location = BundleLocation(url)
        self.manifest, self.digest = read_manifest(self.location)
        if expected_digest is not None and expected_digest.lower() != self.digest:
            raise InvalidBundleError(f"{url} has digest {self.digest}, not the expected {expected_digest}")
        self.contents = ContentClient(self)
        self._load_shard = functools.lru_cache(_MAX_CACHED_SHARDS)(self._read_shard)

    def check_files(self, is_sample: bool = False) -> None:
        """Raise InvalidBundleError unless every file exists with the size that the manifest gives.

        With `is_sample`, a bundle too large for one listing request has only some of its files checked.
        """
        expected_sizes = self.manifest.get_file_sizes()
        if is_sample and len(expected_sizes) > _LISTING_PAGE_SIZE:
            expected_sizes = dict(random.sample(list(expected_sizes.items()), MAX_UNLISTED_COUNT))
        sizes = self.location.get_sizes(list(expected_sizes))
        for (name, expected_size), size in zip(expected_sizes.items(), sizes, strict=True):
            path = f"{self.location.url}/{name}"
            if size is None:
                raise InvalidBundleError(f"The bundle is incomplete: {path} is missing")
            if size != expected_size:
                problem = "truncated" if size < expected_size else "corrupt"
                raise InvalidBundleError(
                    f"{path} is {problem}: it has {size} bytes, expected {expected_size}"
                )

    async def verify_table(self) -> None:
        await map_requests(lambda index: len(self._read_shard(index)), range(len(self.manifest.contents)))

    async def locate_blobs(self, digests: list[Digest]) -> list[tuple[int, Record] | None]:
        """Return the pack index and record of each blob, or None if the bundle lacks it."""
        by_shard = collections.defaultdict(list)
        for digest in digests if self.manifest.contents else ():
            by_shard[get_shard_index(digest, len(self.manifest.contents))].append(digest)

        def search_shard(index: int) -> list[tuple[int, Record] | None]:
            return list(map(self._load_shard(index).get, by_shard[index]))

        found = {
            row[1].digest: row for rows in await map_requests(search_shard, by_shard) for row in rows if row
        }
        return list(map(found.get, digests))

    async def get_blobs(self, digests: list[Digest]) -> list[Blob | None]:
        def read_run(run: tuple[int, list[Record]]) -> list[Blob]:
            return read_records(self.location, self.manifest.packs[run[0]].footer.name, run[1])

        runs = _merge_adjacent(filter(None, await self.locate_blobs(digests)))
        found = {blob.digest: blob for blobs in await map_requests(read_run, runs) for blob in blobs}
        return list(map(found.get, digests))

    async def confirm_blobs(self, digests: list[Digest]) -> list[Digest]:
        rows = await self.locate_blobs(digests)
        return [digest for digest, row in zip(digests, rows, strict=True) if row is None]

    async def put_blobs(self, blobs: list[Blob]) -> NoReturn:
        raise NotImplementedError("A bundle is read-only")

    def iterate_entries(self) -> AsyncGenerator[list[IndexedEntry]]:
        """Yield the task entries in batches."""
        return map_concurrently(
            lambda extent: asyncio.to_thread(self._read_entries, extent), self.manifest.entries, 4
        )

    def _read_entries(self, extent: Extent) -> list[IndexedEntry]:
        try:
            return msgspec.msgpack.decode(read_extent(self.location, extent), type=list[IndexedEntry])
        except msgspec.DecodeError as error:
            raise InvalidBundleError(f"{self.location.url}/{extent.name} is corrupt: {error}") from error

    def _read_shard(self, index: int) -> dict[Digest, tuple[int, Record]]:
        return parse_shard(
            read_extent(self.location, self.manifest.contents[index]), len(self.manifest.packs)
        )


async def map_requests(function: Callable[[T], R], items: Iterable[T]) -> list[R]:
    """Apply `function`, which blocks on one small request to a location, to `items` concurrently."""
    loop = asyncio.get_running_loop()
    return await asyncio.gather(*(loop.run_in_executor(_request_pool, function, item) for item in items))


def _merge_adjacent(rows: Iterable[tuple[int, Record]]) -> Iterator[tuple[int, list[Record]]]:
    run: list[Record] = []
    run_index = -1
    for index, record in sorted(set(rows), key=lambda row: (row[0], row[1].offset)):
        if run and (index != run_index or record.offset > run[-1].offset + run[-1].size + _MAX_GAP_SIZE):
            yield run_index, run
            run = []
        run.append(record)
        run_index = index
    if run:
        yield run_index, run
