"""Writing the files of a bundle, reusing those that an interrupted export left."""

import asyncio
import functools
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TypeAlias

from recell.bundle.distribution import distribute_requests, find_replicas
from recell.bundle.errors import BundleAccessError
from recell.bundle.location import MARKER_NAME, BundleLocation, map_requests
from recell.bundle.manifest import (
    INDEX_DIRECTORY,
    MANIFEST_NAME,
    PACK_DIRECTORY,
    Extent,
    Manifest,
    Pack,
    PackKind,
    write_index_file,
    write_manifest,
)
from recell.bundle.packs import WrittenPack, get_name_prefix, recover_pack, write_pack
from recell.bundle.table_of_contents import write_table
from recell.bundle.transfer import EXPORT_PACK, ExportRequest, export_pack
from recell.cluster.content_client import BlobStore
from recell.cluster.pipeline import map_concurrently
from recell.cluster.store_client import StoreClient
from recell.formats.batches import split_by_length, split_by_size
from recell.formats.blob import Node, encode_blob
from recell.formats.checkpoint import IndexedEntry
from recell.formats.digest import Digest
from recell.formats.merkle import CHUNK_SIZE

# Receives the bytes done and the estimated total.
ProgressCallback: TypeAlias = Callable[[int, int], None]

PACK_SIZE = 16 * CHUNK_SIZE
SAMPLE_PACK_COUNT = 16
_PACK_LIST_LENGTH = 16384
_MIN_LARGE_BLOB_SIZE = CHUNK_SIZE // 4


class BundleWriter:
    """Construction blocks, and marks `location` as belonging to this attempt of the export `export_id`.

    Once another attempt has marked it, or has finished, this one can neither write nor remove a file.
    """

    def __init__(self, location: BundleLocation, export_id: str) -> None:
        self.reused_size = 0
        self.unanswered_upload_count = 0
        # On a store node's machine, the same path may hold the marker of an earlier attempt.
        self._attempt_id = export_id + os.urandom(8).hex()
        self._location = location.require_marker(self._attempt_id)
        self._packs: dict[str, tuple[Pack, WrittenPack]] = {}
        self._entries: list[Extent] = []
        location.create_directory("")
        location.write_file(MARKER_NAME, [self._attempt_id.encode()])
        location.create_directory(PACK_DIRECTORY)
        location.create_directory(INDEX_DIRECTORY)
        files = location.list_files(PACK_DIRECTORY).items()
        # A store node or a suspended client may still be writing for an attempt that had other exclusions.
        names = [*location.list_files(), *location.list_files(INDEX_DIRECTORY)]
        for name in [item for item in names if item.endswith(".tmp")]:
            self._location.remove_file(name)
        for name, _ in files:
            if not name.endswith(".pack"):
                self._location.remove_file(name)
        self._existing = {
            name.partition("-")[0]: (name, size) for name, size in files if name.endswith(".pack")
        }

    def write_entries(self, entries: list[IndexedEntry]) -> None:
        self._entries.append(write_index_file(self._location, "entries", entries))

    async def write_metadata(self, source: BlobStore, sizes: Mapping[Digest, int]) -> None:
        async def write_batch(digests: list[Digest]) -> None:
            self._add_pack(
                PackKind.METADATA, digests, await export_pack(source.get_blobs, self._create_request(digests))
            )

        async for _ in map_concurrently(write_batch, split_by_size(sizes, sizes.__getitem__, PACK_SIZE), 4):
            pass

    async def write_data(
        self, store: StoreClient, sizes: Mapping[Digest, int], on_progress: ProgressCallback
    ) -> None:
        batches = _plan_packs(sizes)
        total_estimate, finished_estimate, finished_size = sum(sizes.values()), 0, 0

        def finish_pack(digests: list[Digest], pack: WrittenPack) -> None:
            nonlocal finished_estimate, finished_size
            self._add_pack(PackKind.DATA, digests, pack)
            finished_estimate += sum(map(sizes.__getitem__, digests))
            finished_size += pack.footer.end
            on_progress(finished_size, finished_size * total_estimate // max(finished_estimate, 1))

        remaining = []
        for digests, pack in zip(batches, await map_requests(self._recover_pack, batches), strict=True):
            if pack is None:
                remaining.append(digests)
            else:
                self.reused_size += pack.footer.end
                finish_pack(digests, pack)
        replicas = await find_replicas(store, list(map(_get_median, remaining)))
        self.unanswered_upload_count += await distribute_requests(
            store,
            EXPORT_PACK,
            list(zip(replicas, map(self._create_request, remaining), strict=True)),
            functools.partial(export_pack, store.get_blobs),
            lambda index, pack: finish_pack(remaining[index], pack),
        )

    def write_inputs(self, nodes: Iterable[Node]) -> None:
        def write_batch(batch: list[Node]) -> None:
            digests = [node.digest for node in batch]
            pack = self._recover_pack(digests) or write_pack(self._location, list(map(encode_blob, batch)))
            self._add_pack(PackKind.INPUT, digests, pack)

        async def write_batches() -> None:
            batches = split_by_size(_skip_duplicates(nodes), lambda node: len(node.body), PACK_SIZE)
            async for _ in map_concurrently(lambda batch: asyncio.to_thread(write_batch, batch), batches):
                pass

        # Producing `nodes` blocks, so this pipeline has an event loop of its own.
        asyncio.run(write_batches())

    def finish_bundle(self, manifest: Manifest) -> str:
        """Complete and write `manifest`, and return the bundle's digest."""
        location = self._location
        packs = [self._packs[name] for name in sorted(self._packs)]
        manifest.entries = self._entries
        manifest.contents = write_table(location, [written for _, written in packs])
        metadata_packs = [pack for pack, _ in packs if pack.kind is PackKind.METADATA]
        other_packs = [pack for pack, _ in packs if pack.kind is not PackKind.METADATA]
        manifest.packs = metadata_packs + other_packs[-SAMPLE_PACK_COUNT:]
        manifest.pack_lists = [
            write_index_file(location, "packs", batch)
            for batch in split_by_length(other_packs[:-SAMPLE_PACK_COUNT], _PACK_LIST_LENGTH)
        ]
        file_sizes = manifest.get_file_sizes(metadata_packs + other_packs)
        manifest.size = sum(file_sizes.values())
        present = location.list_files(PACK_DIRECTORY) | location.list_files(INDEX_DIRECTORY)
        for name, size in file_sizes.items():
            if present.get(name) != size:
                raise BundleAccessError(f"{location.url}/{name} is missing or truncated; repeat the export")
        location.remove_file(MANIFEST_NAME)
        # An earlier attempt with other options may have written content that is now excluded.
        for name in present.keys() - file_sizes.keys():
            location.remove_file(name)
        return write_manifest(location, manifest)

    def remove_marker(self) -> None:
        self._location.remove_file(MARKER_NAME)

    def _create_request(self, digests: list[Digest]) -> ExportRequest:
        return ExportRequest(self._location.url, self._attempt_id, digests)

    def _recover_pack(self, digests: list[Digest]) -> WrittenPack | None:
        existing = self._existing.get(get_name_prefix(digests))
        return existing and recover_pack(self._location, *existing, len(digests))

    def _add_pack(self, kind: PackKind, digests: list[Digest], pack: WrittenPack) -> None:
        self._packs[pack.footer.name + kind.value] = (Pack(kind, pack.footer, _get_median(digests)), pack)


def _plan_packs(sizes: Mapping[Digest, int]) -> list[list[Digest]]:
    """Return the digests of each pack. They do not depend on the cluster, so a resumed export agrees."""
    # Small blobs keep the order of their tasks, so that reading consecutive results is one request.
    small = [digest for digest, size in sizes.items() if size < _MIN_LARGE_BLOB_SIZE]
    large = sorted(digest for digest, size in sizes.items() if size >= _MIN_LARGE_BLOB_SIZE)
    return [batch for items in (small, large) for batch in split_by_size(items, sizes.__getitem__, PACK_SIZE)]


def _get_median(digests: Sequence[Digest]) -> Digest:
    return digests[len(digests) // 2]


def _skip_duplicates(nodes: Iterable[Node]) -> Iterator[Node]:
    seen: set[Digest] = set()
    for node in nodes:
        if node.digest not in seen:
            seen.add(node.digest)
            yield node
