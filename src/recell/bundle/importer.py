"""Import of a bundle into an index namespace of its own. The commit comes last."""

import asyncio
import contextlib
import os
from pathlib import Path
from typing import NamedTuple

import msgspec

from recell.bundle.attachment import start_ingestion, wait_until_durable
from recell.bundle.environment import (
    VersionDifference,
    compare_environment,
    describe_decisions,
    describe_other_differences,
)
from recell.bundle.errors import BundleAccessError, InvalidBundleError
from recell.bundle.extraction import Extractor
from recell.bundle.ingestion import confirm_contents, ingest_entries, ingest_packs
from recell.bundle.manifest import Pack, PackKind
from recell.bundle.reader import BundleReader
from recell.bundle.transfer import ADMIT_IMPORT, CHECK_ACCESS, publish_entries
from recell.bundle.verification import load_checked_records, verify_packs
from recell.bundle.writer import ProgressCallback
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import ImportRecord, strip_nonce
from recell.cluster.embedded import get_home_directory
from recell.cluster.store_client import StoreClient
from recell.formats.content import INLINE_TAG, get_digest
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, make_reimport_key
from recell.formats.errors import ClusterUnavailableError, InvalidInputError, RecellError, SessionExpiredError
from recell.formats.trace import View
from recell.notebook.checkpoint_records import CheckpointRecords
from recell.notebook.checkpoints import report_early_release
from recell.tracing.view import capture_view

# An attached bundle with more bytes of task entries has them published after the commit.
MAX_EAGER_ENTRY_SIZE = 256 * 1024


class ImportReport(msgspec.Struct):
    """`added_bytes` is the part of the bundle that the store lacked.

    `absent_inputs` are taken at their recorded digests; they are known only with an output directory.
    """

    name: str
    digest: str
    checkpoint: str
    author: str
    is_attached: bool
    environment_differences: dict[str, VersionDifference]
    other_differences: list[str]
    added_bytes: int
    written_files: list[str] = []
    absent_inputs: list[str] = []
    warnings: list[str] = []
    has_unextracted_inputs: bool = False


class _CheckedBundle(NamedTuple):
    records: CheckpointRecords
    input_count: int
    other_differences: list[str]
    extractor: Extractor | None


class Importer:
    """One import. `store` must have no other GC session."""

    def __init__(
        self, store: StoreClient, reader: BundleReader, name: str | None, on_progress: ProgressCallback
    ) -> None:
        self._store = store
        self._catalog = CatalogClient(store)
        self._reader = reader
        self._name = name or reader.manifest.name
        self._namespace = reader.digest
        self._base_namespaces = {base: base for base in reader.manifest.bases}
        self._is_name_chosen = bool(name)
        self._on_progress = on_progress
        self._added_size = 0
        self._is_repeated = False
        # Lists the packs that an interrupted attempt verified. Losing it only costs time.
        attempt_id = hash_parts(
            *map(os.fsencode, (store.config.cluster_id, reader.location.url, reader.digest))
        )
        self._journal_path = Path(get_home_directory(), "imports", attempt_id.hex())

    async def import_bundle(self, should_attach: bool, output_view: View | None) -> ImportReport:
        """Verify and commit the bundle. `output_view.directory` receives the notebook and its files."""
        reader, manifest = self._reader, self._reader.manifest
        await self._check_name()
        self._namespace = await self._choose_namespace()
        if not self._is_repeated:
            await self._store.call_any(ADMIT_IMPORT, None)
        is_attached = should_attach and await self._needs_attaching()
        check = asyncio.create_task(self._check_bundle(is_attached, output_view))
        try:
            while not await self._try_commit(check, is_attached):
                pass
        except InvalidBundleError:
            self._journal_path.unlink(missing_ok=True)
            raise
        finally:
            check.cancel()
            await self._catalog.close_session()
        self._journal_path.unlink(missing_ok=True)
        records, input_count, other_differences, extractor = check.result()
        report_early_release(self._name, records.cells)
        report = ImportReport(
            self._name,
            reader.digest,
            get_digest(manifest.checkpoint).hex(),
            manifest.author,
            is_attached,
            compare_environment(manifest.environment),
            other_differences,
            self._added_size,
            warnings=describe_decisions(records.source),
        )
        if is_attached:
            await start_ingestion(self._store)
        if extractor:
            report.written_files = await extractor.extract_files(self._on_progress)
            report.absent_inputs = await asyncio.to_thread(extractor.list_absent_inputs, records.effects)
        elif input_count:
            report.has_unextracted_inputs = True
            report.warnings.append(
                f"The {input_count} included input(s) exist only in the bundle; keep it, or import it with -o"
            )
        return report

    async def wait_until_durable(self, on_progress: ProgressCallback) -> None:
        """Return once the checkpoint that `import_bundle` attached is committed."""
        await wait_until_durable(self._store, on_progress, self._namespace)

    async def _choose_namespace(self) -> str:
        """Return that of this bundle under this name. The entries of a removed import outlive its record."""
        for record in await self._catalog.list_imports():
            if (record.digest, record.name) == (self._reader.digest, self._name):
                self._is_repeated = True
                return record.namespace
        return f"{self._reader.digest}-{hash_parts(self._name.encode()).hex()[:16]}.{os.urandom(8).hex()}"

    async def _outdate_proofs(self) -> None:
        """A restored task entry takes precedence over the shared one that a cell may have used instead."""
        if self._is_repeated:
            await self._store.discard([(make_reimport_key(self._namespace), Entry(b"", INLINE_TAG))])

    async def _check_name(self) -> None:
        """A bundle's own name must not attach its results to a notebook that was written here."""
        await self._catalog.check_writable(self._name)
        head = None if self._is_name_chosen else await self._catalog.get_head(self._name)
        if head and not head.namespace and head.checkpoint != self._reader.manifest.checkpoint:
            raise InvalidInputError(f"This cluster already has a notebook {self._name!r}; pass --name")

    async def _check_bundle(self, is_attached: bool, output_view: View | None) -> _CheckedBundle:
        reader = self._reader
        (records, details), _ = await asyncio.gather(
            load_checked_records(reader, is_sample=is_attached), self._check_access(is_attached)
        )
        differences = await asyncio.to_thread(
            describe_other_differences, details, output_view or capture_view(".")
        )
        extractor = None
        if output_view:
            extractor = await asyncio.to_thread(
                Extractor, reader, records.source, details, output_view, strip_nonce(self._namespace)
            )
        return _CheckedBundle(records, len(details.input_files), differences, extractor)

    async def _try_commit(self, check: asyncio.Task[_CheckedBundle], is_attached: bool) -> bool:
        """Return False if the GC session expired, after which everything must be confirmed again."""
        reader, manifest = self._reader, self._reader.manifest
        is_indexed = not is_attached or sum(item.size for item in manifest.entries) <= MAX_EAGER_ENTRY_SIZE
        await self._catalog.open_session()
        ingestion = asyncio.create_task(self._ingest_packs(is_attached))
        try:
            # Storing blobs commits nothing, so it overlaps the check, whose errors name the cause better.
            records = (await check).records
            await ingestion
            if not is_attached:
                await reader.verify_table()
                await verify_packs(reader, await reader.list_input_packs())
                await confirm_contents(self._store, reader)
            await self._outdate_proofs()
            if is_indexed:
                await ingest_entries(self._store, reader, self._namespace)
                await self._outdate_proofs()
            await publish_entries(self._store, self._namespace, records.checkpoint.index_entries)
            record = ImportRecord(
                self._namespace,
                self._name,
                reader.location.url,
                manifest.details,
                is_attached,
                is_indexed=is_indexed,
                bases=tuple(self._base_namespaces.values()),
            )
            await self._catalog.commit(
                self._name,
                manifest.checkpoint,
                self._namespace,
                self._namespace,
                import_record=record,
                remarks=records.source.list_remarks(),
            )
        except SessionExpiredError:
            return False
        finally:
            ingestion.cancel()
            await asyncio.gather(ingestion, return_exceptions=True)
        return True

    async def _ingest_packs(self, is_attached: bool) -> None:
        if is_attached:
            packs = [pack for pack in self._reader.manifest.packs if pack.kind is PackKind.METADATA]
        else:
            packs = [pack for pack in await self._reader.list_packs() if pack.kind is not PackKind.INPUT]
        self._journal_path.parent.mkdir(parents=True, exist_ok=True)
        with open(self._journal_path, "a", buffering=1) as journal:

            def finish_pack(pack: Pack, added_size: int) -> None:
                journal.write(f"{pack.footer.name}\n")
                self._added_size += added_size

            verified_names = set(self._journal_path.read_text().split())
            await ingest_packs(
                self._store, self._reader, packs, verified_names, self._on_progress, finish_pack
            )

    async def _needs_attaching(self) -> bool:
        """Return False if the bundle is already durable here. Raises if one of its bases is absent."""
        reader = self._reader
        imports = sorted(await self._catalog.list_imports(), key=lambda record: record.is_attached)
        if any(record.digest == reader.digest and not record.is_attached for record in imports):
            return False
        for base in reader.manifest.bases:
            if not (namespaces := [record.namespace for record in imports if record.digest == base]):
                raise InvalidBundleError(
                    f"The bundle is incomplete: first import the bundle that it extends, {base}"
                )
            self._base_namespaces[base] = namespaces[0]
        return True

    async def _check_access(self, is_attached: bool) -> None:
        if not is_attached:
            return
        request = (self._reader.location.url, self._reader.digest)

        async def check_node(address: str) -> None:
            with contextlib.suppress(ClusterUnavailableError):
                await self._store.connections.call(address, CHECK_ACCESS, request)

        try:
            # A node that is down must not prevent attaching, but at least one must answer.
            await asyncio.gather(
                self._store.call_any(CHECK_ACCESS, request), *map(check_node, self._list_addresses())
            )
        except ClusterUnavailableError:
            raise
        except RecellError as error:
            raise BundleAccessError(
                f"A store node cannot read the bundle ({error}); import it without --attach"
            ) from error

    def _list_addresses(self) -> list[str]:
        return list(self._store.routes.addresses.values())
