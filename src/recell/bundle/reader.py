"""Random access to a bundle's blobs and entries, with no cluster."""

import collections
import contextlib
import functools
from collections.abc import AsyncGenerator, Iterable, Iterator
from typing import NoReturn

from recell.bundle.errors import BundleAccessError, InvalidBundleError
from recell.bundle.location import BundleLocation, map_requests, run_request
from recell.bundle.manifest import PACK_DIRECTORY, Pack, PackKind, read_extent, read_index_file, read_manifest
from recell.bundle.packs import Record, read_intact_records, read_records
from recell.bundle.table_of_contents import get_shard_index, search_shard
from recell.cluster.content_client import ContentClient
from recell.cluster.pipeline import map_concurrently
from recell.formats.blob import Blob
from recell.formats.checkpoint import IndexedEntry
from recell.formats.digest import Digest

_MAX_CACHED_SHARDS = 256
# Reading a gap this large costs less than another request.
_MAX_GAP_SIZE = 128 * 1024


class BundleReader:
    """Construction blocks while the manifest is read. `contents` reads verified contents of the bundle."""

    def __init__(self, url: str, expected_digest: str | None = None) -> None:
        self.location = BundleLocation(url)
        self.manifest, self.digest = read_manifest(self.location)
        if expected_digest is not None and expected_digest.lower() != self.digest:
            raise InvalidBundleError(f"{url} has digest {self.digest}, not the expected {expected_digest}")
        self.contents = ContentClient(self)
        self._load_shard = functools.lru_cache(_MAX_CACHED_SHARDS)(self._read_shard)

    async def list_packs(self) -> list[Pack]:
        lists = await map_requests(
            lambda extent: read_index_file(self.location, extent, list[Pack]), self.manifest.pack_lists
        )
        return [pack for packs in (self.manifest.packs, *lists) for pack in packs]

    async def list_input_packs(self) -> list[Pack]:
        """Return the packs of included inputs, whose blobs an import does not store."""
        return [pack for pack in await self.list_packs() if pack.kind is PackKind.INPUT]

    async def select_unstored_blobs(self, digests: list[Digest]) -> list[Digest]:
        """Return the `digests` that an import of this bundle may not store."""
        packs = await self.list_packs()
        stored_names = {pack.footer.name for pack in packs if pack.kind is not PackKind.INPUT}
        rows = zip(digests, await self.locate_blobs(digests), strict=True)
        return [digest for digest, row in rows if row is None or row[0] not in stored_names]

    async def check_files(self, is_sample: bool = False) -> None:
        """Raise InvalidBundleError unless every file exists with its recorded size.

        With `is_sample`, only the files that the manifest itself names are checked.
        """
        packs, sizes = self.manifest.packs, dict[str, int | None]()
        if self.manifest.pack_lists and not is_sample:
            packs = await self.list_packs()
            # An HTTP server may have no listing, or one without sizes.
            with contextlib.suppress(BundleAccessError):
                sizes |= await run_request(self.location.list_files, PACK_DIRECTORY)
        expected_sizes = self.manifest.get_file_sizes(packs)
        unlisted = [name for name in expected_sizes if not sizes.get(name)]
        sizes.update(zip(unlisted, await map_requests(self.location.get_size, unlisted), strict=True))
        for name, expected_size in expected_sizes.items():
            size = sizes[name]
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

    async def locate_blobs(self, digests: list[Digest]) -> list[tuple[str, Record] | None]:
        """Return the pack name and record of each blob, or None if the bundle lacks it."""
        by_shard = collections.defaultdict(list)
        for digest in digests if self.manifest.contents else ():
            by_shard[get_shard_index(digest, len(self.manifest.contents))].append(digest)

        def find_rows(index: int) -> list[tuple[str, Record] | None]:
            shard = self._load_shard(index)
            return [search_shard(shard, digest) for digest in by_shard[index]]

        found = {
            row[1].digest: row for rows in await map_requests(find_rows, by_shard) for row in rows if row
        }
        return list(map(found.get, digests))

    async def get_blobs(self, digests: list[Digest], *, omits_corrupt: bool = False) -> list[Blob | None]:
        """With `omits_corrupt`, a record that fails its checksum is None instead of InvalidBundleError."""
        read_run = read_intact_records if omits_corrupt else read_records
        runs = _merge_adjacent(filter(None, await self.locate_blobs(digests)))
        blob_lists = await map_requests(lambda run: read_run(self.location, *run), runs)
        found = {blob.digest: blob for blobs in blob_lists for blob in blobs}
        return list(map(found.get, digests))

    async def confirm_blobs(self, digests: list[Digest]) -> list[Digest]:
        rows = await self.locate_blobs(digests)
        return [digest for digest, row in zip(digests, rows, strict=True) if row is None]

    async def put_blobs(self, blobs: list[Blob]) -> NoReturn:
        raise NotImplementedError("A bundle is read-only")

    def iterate_entries(self) -> AsyncGenerator[list[IndexedEntry]]:
        """Yield the task entries in batches."""
        return map_concurrently(self.read_entries, range(len(self.manifest.entries)), 4)

    async def read_entries(self, index: int) -> list[IndexedEntry]:
        return await run_request(
            read_index_file, self.location, self.manifest.entries[index], list[IndexedEntry]
        )

    def _read_shard(self, index: int) -> bytes:
        return read_extent(self.location, self.manifest.contents[index])


def _merge_adjacent(rows: Iterable[tuple[str, Record]]) -> Iterator[tuple[str, list[Record]]]:
    run: list[Record] = []
    run_name = ""
    for name, record in sorted(set(rows), key=lambda row: (row[0], row[1].offset)):
        if run and (name != run_name or record.offset > run[-1].offset + run[-1].size + _MAX_GAP_SIZE):
            yield run_name, run
            run = []
        run.append(record)
        run_name = name
    if run:
        yield run_name, run
