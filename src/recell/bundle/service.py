"""A store node's part in bundles: copying packs, serving attached bundles and ingesting them."""

import asyncio
import contextlib
import functools
import logging
import time

import msgspec

from recell.bundle import transfer
from recell.bundle.ingestion import confirm_contents, ingest_packs
from recell.bundle.manifest import PackKind
from recell.bundle.packs import WrittenPack
from recell.bundle.reader import BundleReader
from recell.bundle.store_clients import StoreClients
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import AuditEvent, ImportRecord
from recell.cluster.catalog_tables import IMPORTS, SESSIONS, make_audit_write
from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.content_client import BlobSource
from recell.cluster.coordinator import Coordinator
from recell.cluster.imports import FIND_ATTACHED_BLOBS, GET_ATTACHED_BLOBS
from recell.cluster.store_client import StoreClient
from recell.formats.batches import split_by_size
from recell.formats.blob import Blob
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import ClusterError, RecellError
from recell.formats.merkle import CHUNK_SIZE
from recell.rpc.connection import Connection
from recell.rpc.server import Server

POLL_INTERVAL = 10.0
_MAX_RESPONSE_SIZE = 32 * CHUNK_SIZE
_MAX_CACHED_READERS = 16

_logger = logging.getLogger(__name__)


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
        self._open_reader = functools.lru_cache(_MAX_CACHED_READERS)(BundleReader)

    def register(self, server: Server) -> None:
        server.register(transfer.EXPORT_PACK, self._export_pack)
        server.register(transfer.INGEST_PACK, self._ingest_pack)
        server.register(transfer.CHECK_ACCESS, self._check_access)
        server.register(transfer.START_INGEST, lambda request, peer: self._has_new_import.set())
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
                            await self._ingest_bundle(record)
                    except Exception as error:
                        # A foreign bundle must not be able to stop a store node.
                        is_unexpected = not isinstance(error, RecellError)
                        _logger.warning("%s stays attached: %s", record.name, error, exc_info=is_unexpected)

    def close(self) -> None:
        self._clients.close()

    async def _export_pack(self, request: transfer.ExportRequest, peer: Connection) -> WrittenPack:
        async with self._clients.borrow_client() as store:
            sources = [self._read_local_blobs, store.get_blobs]
            return await transfer.export_pack(functools.partial(_search_sources, sources), request)

    async def _ingest_pack(self, request: transfer.IngestRequest, peer: Connection) -> int:
        async with self._clients.borrow_client(request.gc_epoch) as store:
            return await transfer.ingest_pack(store, request)

    async def _check_access(self, request: tuple[str, str], peer: Connection) -> None:
        await asyncio.to_thread(self._open_reader, *request)

    async def _get_attached_blobs(self, digests: list[Digest], peer: Connection) -> list[Blob | None]:
        if not (imports := await self._list_imports()):
            return [None] * len(digests)
        readers = await self._open_attached(imports)
        sizes = await _find_sizes(readers, digests)
        digests = next(
            split_by_size(digests, lambda digest: sizes.get(digest, CHUNK_SIZE), _MAX_RESPONSE_SIZE), []
        )
        async with self._clients.borrow_client() as store:
            # An import may have become durable since the caller's own read missed.
            return await _search_sources([store.get_blobs, *(item.get_blobs for item in readers)], digests)

    async def _find_attached_blobs(self, digests: list[Digest], peer: Connection) -> list[bool]:
        if not (imports := await self._list_imports()):
            return [False] * len(digests)
        sizes = await _find_sizes(await self._open_attached(imports), digests)
        return [digest in sizes for digest in digests]

    async def _list_imports(self) -> list[ImportRecord]:
        return list(IMPORTS.get_records(await self._coordinator.read(IMPORTS.prefix)).values())

    async def _open_attached(self, imports: list[ImportRecord]) -> list[BundleReader]:
        """One unreadable bundle must not turn every user's misses into errors, so it is skipped."""
        readers = []
        for record in imports:
            if record.is_attached:
                with contextlib.suppress(RecellError):
                    readers.append(
                        await asyncio.to_thread(self._open_reader, record.location, record.namespace)
                    )
        return readers

    async def _ingest_bundle(self, record: ImportRecord) -> None:
        async with self._clients.borrow_client() as router:
            if router.get_primary(hash_parts(record.namespace.encode())) != self._address:
                return
        reader = await asyncio.to_thread(self._open_reader, record.location, record.namespace)
        with contextlib.closing(await StoreClient.connect(self._config)) as store:
            catalog = CatalogClient(store)
            await catalog.open_session()
            try:
                packs = [pack for pack in reader.manifest.packs if pack.kind is not PackKind.INPUT]
                await ingest_packs(store, reader, packs, reader.manifest.get_file_sizes(), lambda *_: None)
                await confirm_contents(store, reader)
                assert catalog.session is not None
                await self._mark_durable(record, catalog.session.session_id)
            finally:
                await catalog.close_session()

    async def _mark_durable(self, record: ImportRecord, session_id: str) -> None:
        """As for a commit, the session that confirmed the content must still be registered."""
        key, session_key = IMPORTS.make_key(record.namespace), SESSIONS.make_key(session_id)
        event = AuditEvent(
            time.time(), self._config.credential.user, "import finished", record.name, record.location
        )
        writes = {
            key: msgspec.msgpack.encode(msgspec.structs.replace(record, is_attached=False)),
            **make_audit_write(event),
        }
        while True:
            snapshot = await self._coordinator.read(key, session_key)
            if IMPORTS.get_record(snapshot, key) != record or snapshot.get_value(session_key) is None:
                return
            revisions = {item: snapshot.get_revision(item) for item in (key, session_key)}
            if await self._coordinator.transact(revisions, writes) is not None:
                return


async def _search_sources(sources: list[BlobSource], digests: list[Digest]) -> list[Blob | None]:
    found: dict[Digest, Blob] = {}
    for get_blobs in sources:
        blobs = await get_blobs([digest for digest in digests if digest not in found])
        found |= {blob.digest: blob for blob in blobs if blob}
    return list(map(found.get, digests))


async def _find_sizes(readers: list[BundleReader], digests: list[Digest]) -> dict[Digest, int]:
    return {
        row[1].digest: row[1].size for reader in readers for row in await reader.locate_blobs(digests) if row
    }
