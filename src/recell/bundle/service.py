"""A store node's part in bundles: copying packs, serving attached bundles and ingesting them."""

import asyncio
import contextlib
import dataclasses
import functools
import logging

from recell.bundle import transfer
from recell.bundle.attachment import Attachment, find_import, finish_stored_import
from recell.bundle.errors import BundleAccessError, InvalidBundleError
from recell.bundle.location import MARKER_NAME, BundleLocation, run_request
from recell.bundle.packs import WrittenPack
from recell.bundle.reader import BundleReader
from recell.bundle.store_clients import StoreClients
from recell.cluster.catalog_messages import ImportRecord
from recell.cluster.catalog_tables import IMPORTS
from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.content_client import BlobSource
from recell.cluster.coordinator import Coordinator
from recell.cluster.gc.roots import read_roots
from recell.cluster.imports import (
    FIND_ATTACHED_BLOBS,
    GET_ATTACHED_BLOBS,
    INDEX_IMPORT,
    IS_BUNDLE_READABLE,
    AttachedRequest,
    get_driver_name,
)
from recell.formats.batches import split_by_size
from recell.formats.blob import Blob
from recell.formats.digest import Digest
from recell.formats.errors import (
    ClusterError,
    ClusterUnavailableError,
    ContentMissingError,
    RecellError,
    SessionExpiredError,
)
from recell.formats.merkle import CHUNK_SIZE
from recell.rpc.connection import Connection
from recell.rpc.server import Server

POLL_INTERVAL = 10.0
_MAX_RESPONSE_SIZE = 32 * CHUNK_SIZE
_MAX_CACHED_READERS = 16

_logger = logging.getLogger(__name__)


@dataclasses.dataclass
class _Search:
    """The readable attached bundles, and the sizes of the requested blobs that they hold.

    `error` is set if another one is unreadable. A blob that was not found must then not be reported as
    absent, or its task would run again and replace the author's result. `unverified` blobs are in a
    damaged bundle.
    """

    sources: list[BlobSource] = dataclasses.field(default_factory=list)
    unverified: set[Digest] = dataclasses.field(default_factory=set)
    sizes: dict[Digest, int] = dataclasses.field(default_factory=dict)
    error: ClusterUnavailableError | None = None


class BundleService:
    """The primary of an attached import's namespace drives its ingestion. Two drivers only repeat work."""

    def __init__(
        self, config: ClusterConfig, node: NodeConfig, coordinator: Coordinator, read_local_blobs: BlobSource
    ) -> None:
        self._config = config
        self._address = node.address
        self._coordinator = coordinator
        self._read_local_blobs = read_local_blobs
        self._clients = StoreClients(config)
        self._has_new_import = asyncio.Event()
        self._indexing_lock = asyncio.Lock()
        self._progress: dict[str, tuple[int, int]] = {}
        self._failures: dict[str, str] = {}
        self._open_reader = functools.lru_cache(_MAX_CACHED_READERS)(BundleReader)

    def register(self, server: Server) -> None:
        server.register(transfer.OPEN_LOCATION, _open_location)
        server.register(transfer.EXPORT_PACK, self._export_pack)
        server.register(transfer.INGEST_PACK, self._ingest_pack)
        server.register(transfer.INGEST_ENTRIES, self._ingest_entries)
        server.register(INDEX_IMPORT, lambda namespace, peer: self._index_import(namespace))
        server.register(transfer.CHECK_ACCESS, self._check_access)
        server.register(IS_BUNDLE_READABLE, _is_bundle_readable)
        server.register(transfer.ADMIT_IMPORT, lambda request, peer: None)  # Only its precondition acts.
        server.register(transfer.START_INGEST, self._start_ingestion)
        server.register(transfer.GET_PROGRESS, self._get_progress)
        server.register(GET_ATTACHED_BLOBS, self._get_attached_blobs)
        server.register(FIND_ATTACHED_BLOBS, self._find_attached_blobs)

    async def run(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._has_new_import.wait(), POLL_INTERVAL)
            self._has_new_import.clear()
            with contextlib.suppress(ClusterError):
                for record in await self._list_imports():
                    try:
                        if record.is_attached:
                            await self._complete_import(record.namespace)
                    except Exception as error:
                        # A foreign bundle must not be able to stop a store node.
                        is_unexpected = not isinstance(error, RecellError)
                        _logger.warning("%s stays attached: %s", record.name, error, exc_info=is_unexpected)
                        if not isinstance(error, ClusterUnavailableError | SessionExpiredError):
                            self._failures[record.namespace] = f"{record.name} stays attached: {error}"

    def close(self) -> None:
        self._clients.close()

    def _start_ingestion(self, request: None, peer: Connection) -> None:
        self._failures.clear()
        self._has_new_import.set()

    def _get_progress(self, namespace: str, peer: Connection) -> tuple[int, int]:
        if namespace in self._failures:
            raise RecellError(self._failures[namespace])
        return self._progress.get(namespace, (0, 0))

    async def _export_pack(self, request: transfer.ExportRequest, peer: Connection) -> WrittenPack:
        async with self._clients.borrow_client() as store:
            return await transfer.export_pack(store.get_blobs, request, self._read_local_blobs)

    async def _ingest_pack(self, request: transfer.IngestRequest, peer: Connection) -> int:
        async with self._clients.borrow_client(request.gc_epoch) as store:
            return await transfer.ingest_pack(store, request)

    async def _ingest_entries(self, request: transfer.EntriesRequest, peer: Connection) -> None:
        reader = await run_request(self._open_reader, request.url, request.digest)
        async with self._clients.borrow_client(request.gc_epoch) as store:
            await transfer.ingest_entry_file(store, reader, request)

    async def _check_access(self, request: tuple[str, str], peer: Connection) -> None:
        await run_request(self._open_reader, *request)

    async def _get_attached_blobs(self, request: AttachedRequest, peer: Connection) -> list[Blob | None]:
        digests = request.digests
        if not (imports := await self._list_imports()):
            return [None] * len(digests)
        search = await self._locate_blobs(imports, digests)
        digests = next(
            split_by_size(digests, lambda digest: search.sizes.get(digest, CHUNK_SIZE), _MAX_RESPONSE_SIZE),
            [],
        )
        async with self._clients.borrow_client() as store:
            # An import may have become durable since the caller's own read missed.
            sources: list[BlobSource] = [store.get_blobs, *search.sources]
            blobs = await _search_sources(sources, digests)
        if search.error and request.uses_import and not all(blobs):
            raise search.error
        return blobs

    async def _find_attached_blobs(self, request: AttachedRequest, peer: Connection) -> list[bool]:
        digests = request.digests
        if not (imports := await self._list_imports()):
            return [False] * len(digests)
        search = await self._locate_blobs(imports, digests)
        async with self._clients.borrow_client() as store:
            located = search.sizes.keys() - search.unverified
            missing = set(await store.confirm_blobs([item for item in digests if item not in located]))
        for batch in split_by_size(missing & search.unverified, search.sizes.__getitem__, _MAX_RESPONSE_SIZE):
            missing -= {blob.digest for blob in await _search_sources(search.sources, batch) if blob}
        if search.error and request.uses_import and missing:
            raise search.error
        return [digest not in missing for digest in digests]

    async def _list_imports(self) -> list[ImportRecord]:
        return list(IMPORTS.get_records(await self._coordinator.read(IMPORTS.prefix)).values())

    async def _locate_blobs(self, imports: list[ImportRecord], digests: list[Digest]) -> _Search:
        search = _Search()
        for record in (record for record in imports if record.is_attached):
            try:
                reader = await run_request(self._open_reader, record.location, record.digest)
                rows = filter(None, await reader.locate_blobs(digests))
            except RecellError as error:
                roots = await read_roots(self._coordinator)
                runs = [run for run in roots.runs if record.namespace in roots.find_required_imports(run)]
                if names := sorted({run.name for run in runs}):
                    search.error = ClusterUnavailableError(
                        f"a result may be in the attached bundle {record.location}, which is unreadable: "
                        f"{error}; restore the bundle, or give it up with `recell delete {names[0]}`"
                    )
            else:
                sizes = {item.digest: item.size for _, item in rows}
                search.sizes |= sizes
                search.sources.append(functools.partial(reader.get_blobs, omits_corrupt=record.is_damaged))
                search.unverified.update(sizes if record.is_damaged else ())
        return search

    async def _open_attachment(self, record: ImportRecord) -> Attachment:
        reader = await run_request(self._open_reader, record.location, record.digest)
        return Attachment(self._config, self._coordinator, reader, record)

    async def _index_import(self, namespace: str) -> None:
        while (record := await find_import(self._coordinator, namespace)) and not record.is_indexed:
            async with self._indexing_lock:
                if await find_import(self._coordinator, namespace) == record:
                    await (await self._open_attachment(record)).index_entries()

    async def _complete_import(self, namespace: str) -> None:
        async with self._clients.borrow_client() as router:
            if router.get_primary(get_driver_name(namespace)) != self._address:
                return
        try:
            await self._ingest_import(namespace)
        except (BundleAccessError, InvalidBundleError) as error:
            if record := await find_import(self._coordinator, namespace):
                try:
                    await finish_stored_import(self._config, self._coordinator, record)
                except ContentMissingError:
                    raise error from None

    async def _ingest_import(self, namespace: str) -> None:
        await self._index_import(namespace)
        if (
            (record := await find_import(self._coordinator, namespace))
            and record.is_attached
            and record.is_indexed
        ):
            attachment = await self._open_attachment(record)
            await attachment.ingest_results(
                lambda done, total: self._progress.update({namespace: (done, total)})
            )
            self._progress.pop(namespace, None)


async def _open_location(url: str, peer: Connection) -> None:
    await run_request(lambda: BundleLocation(url).get_size(MARKER_NAME))


async def _is_bundle_readable(request: tuple[str, str], peer: Connection) -> bool:
    try:
        await run_request(BundleReader, *request)
    except RecellError:
        return False
    return True


async def _search_sources(sources: list[BlobSource], digests: list[Digest]) -> list[Blob | None]:
    found: dict[Digest, Blob] = {}
    for get_blobs in sources:
        blobs = await get_blobs([digest for digest in digests if digest not in found])
        found |= {blob.digest: blob for blob in blobs if blob}
    return list(map(found.get, digests))
