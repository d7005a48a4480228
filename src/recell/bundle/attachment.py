"""Completing an attached import on a store node: its task entries first, then its results."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

import msgspec

from recell.bundle.distribution import broadcast_request
from recell.bundle.errors import CorruptPackError
from recell.bundle.ingestion import confirm_contents, confirm_import, ingest_entries, ingest_packs
from recell.bundle.manifest import PackKind
from recell.bundle.reader import BundleReader
from recell.bundle.transfer import GET_PROGRESS, START_INGEST
from recell.bundle.writer import ProgressCallback
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import AuditEvent, ImportRecord
from recell.cluster.catalog_tables import IMPORTS, SESSIONS, make_audit_write
from recell.cluster.config import ClusterConfig
from recell.cluster.coordinator import Coordinator
from recell.cluster.imports import call_driver
from recell.cluster.store_client import StoreClient
from recell.formats.errors import RecellError

PROGRESS_INTERVAL = 0.2
RECORD_CHECK_INTERVAL = 5.0


async def find_import(coordinator: Coordinator, namespace: str) -> ImportRecord | None:
    key = IMPORTS.make_key(namespace)
    return IMPORTS.get_record(await coordinator.read(key), key)


async def start_ingestion(store: StoreClient) -> None:
    """Spare the store nodes the wait for their next poll of the attached imports."""
    await broadcast_request(store, START_INGEST, None)


async def wait_until_durable(
    store: StoreClient, on_progress: ProgressCallback, namespace: str | None = None
) -> None:
    """Return once the import `namespace` is detached, or with None, once every import is.

    Raises the cause if a bundle that it needs is damaged or unreadable.
    """
    await start_ingestion(store)
    while attached := _select_attached(await CatalogClient(store).list_imports(), namespace):
        sizes = [await call_driver(store, GET_PROGRESS, record.namespace) for record in attached]
        on_progress(*map(sum, zip(*sizes, strict=True)))
        await asyncio.sleep(PROGRESS_INTERVAL)


def _select_attached(records: list[ImportRecord], namespace: str | None) -> list[ImportRecord]:
    """Return the attached imports among `namespace` and those that it extends, or with None, all."""
    attached = {record.namespace: record for record in records if record.is_attached}
    if namespace is None:
        return list(attached.values())
    if all(record.namespace != namespace for record in records):
        raise RecellError("The import was cancelled: its notebooks were deleted, and `recell gc` removed it")
    selected, namespaces = [], [namespace]
    while namespaces:
        if record := attached.pop(namespaces.pop(), None):
            selected.append(record)
            namespaces += record.bases or ()
    return selected


async def finish_stored_import(config: ClusterConfig, coordinator: Coordinator, record: ImportRecord) -> None:
    """Detach an import without its bundle. Raises ContentMissingError unless the store has all of it.

    A backup of the coordinator may list an import as attached that finished afterwards.
    """
    successor = msgspec.structs.replace(record, is_attached=False, is_indexed=True)
    await _ImportSteps(config, coordinator, record).run_step(
        lambda store: confirm_import(store, record), successor
    )


class _ImportSteps:
    """Each step has its own GC session, and replaces `record` unless that session expired.

    A step stops if the record changes, or GC removes it because its notebooks were deleted.
    """

    def __init__(self, config: ClusterConfig, coordinator: Coordinator, record: ImportRecord) -> None:
        self._config = config
        self._coordinator = coordinator
        self._record = record

    async def run_step(self, step: Callable[[StoreClient], Awaitable[None]], successor: ImportRecord) -> None:
        with contextlib.closing(await StoreClient.connect(self._config)) as store:
            catalog = CatalogClient(store)
            await catalog.open_session()
            assert catalog.session is not None
            task = asyncio.ensure_future(step(store))
            try:
                while not task.done():
                    await asyncio.wait([task], timeout=RECORD_CHECK_INTERVAL)
                    if (
                        not task.done()
                        and await find_import(self._coordinator, successor.namespace) != self._record
                    ):
                        return
                task.result()
                await self._replace_record(successor, catalog.session.session_id)
            finally:
                task.cancel()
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


class Attachment(_ImportSteps):
    """The steps that read the bundle."""

    def __init__(
        self, config: ClusterConfig, coordinator: Coordinator, reader: BundleReader, record: ImportRecord
    ) -> None:
        super().__init__(config, coordinator, record)
        self._reader = reader

    async def index_entries(self) -> None:
        successor = msgspec.structs.replace(self._record, is_indexed=True)
        await self.run_step(lambda store: ingest_entries(store, self._reader, successor.namespace), successor)

    async def ingest_results(self, on_progress: ProgressCallback) -> None:
        """Does nothing while a bundle that this one extends is still attached."""

        async def copy_packs(store: StoreClient) -> None:
            packs = [pack for pack in await self._reader.list_packs() if pack.kind is not PackKind.INPUT]
            names = {pack.footer.name for pack in packs}
            await ingest_packs(store, self._reader, packs, names, on_progress, salvages_packs=True)
            await confirm_contents(store, self._reader)

        bases = [
            await find_import(self._coordinator, base)
            for base in self._record.bases or self._reader.manifest.bases
        ]
        if not any(base and base.is_attached for base in bases):
            try:
                await self.run_step(copy_packs, msgspec.structs.replace(self._record, is_attached=False))
            except CorruptPackError:
                if not self._record.is_damaged:
                    successor = msgspec.structs.replace(self._record, is_damaged=True)
                    await self.run_step(lambda store: asyncio.sleep(0), successor)
                raise
