"""Completing an attached import on a store node: its task entries first, then its results."""

import contextlib
import time
from collections.abc import AsyncIterator

import msgspec

from recell.bundle.ingestion import confirm_contents, ingest_entries, ingest_packs
from recell.bundle.manifest import PackKind
from recell.bundle.reader import BundleReader
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import AuditEvent, ImportRecord
from recell.cluster.catalog_tables import IMPORTS, SESSIONS, make_audit_write
from recell.cluster.config import ClusterConfig
from recell.cluster.coordinator import Coordinator
from recell.cluster.store_client import StoreClient


class Attachment:
    """Each step has its own GC session. It replaces `record`, unless that changed or the session expired."""

    def __init__(
        self, config: ClusterConfig, coordinator: Coordinator, reader: BundleReader, record: ImportRecord
    ) -> None:
        self._config = config
        self._coordinator = coordinator
        self._reader = reader
        self._record = record

    async def index_entries(self) -> None:
        async with self._run_step(msgspec.structs.replace(self._record, is_indexed=True)) as store:
            await ingest_entries(store, self._reader)

    async def ingest_results(self) -> None:
        reader = self._reader
        async with self._run_step(msgspec.structs.replace(self._record, is_attached=False)) as store:
            packs = [pack for pack in await reader.list_packs() if pack.kind is not PackKind.INPUT]
            await ingest_packs(store, reader, packs, {pack.footer.name for pack in packs}, lambda *_: None)
            await confirm_contents(store, reader)

    @contextlib.asynccontextmanager
    async def _run_step(self, successor: ImportRecord) -> AsyncIterator[StoreClient]:
        with contextlib.closing(await StoreClient.connect(self._config)) as store:
            catalog = CatalogClient(store)
            await catalog.open_session()
            try:
                yield store
                assert catalog.session is not None
                await self._replace_record(successor, catalog.session.session_id)
            finally:
                await catalog.close_session()

    async def _replace_record(self, successor: ImportRecord, session_id: str) -> None:
        """As for a commit, the session that confirmed the content must still be registered."""
        record = self._record
        key, session_key = IMPORTS.make_key(record.namespace), SESSIONS.make_key(session_id)
        writes: dict[str, bytes | None] = {key: msgspec.msgpack.encode(successor)}
        if not successor.is_attached:
            user = self._config.credential.user
            writes |= make_audit_write(
                AuditEvent(time.time(), user, "import finished", record.name, record.location)
            )
        while True:
            snapshot = await self._coordinator.read(key, session_key)
            if IMPORTS.get_record(snapshot, key) != record or snapshot.get_value(session_key) is None:
                return
            revisions = {item: snapshot.get_revision(item) for item in (key, session_key)}
            if await self._coordinator.transact(revisions, writes) is not None:
                return
