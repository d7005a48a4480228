"""Copying a bundle's packs and entries into the store, and confirming that no referenced blob is missing."""

import functools
from collections.abc import Callable, Container, Iterable, Sequence

from recell.bundle.distribution import distribute_requests, find_replicas
from recell.bundle.errors import CorruptPackError, InvalidBundleError
from recell.bundle.manifest import Pack
from recell.bundle.reader import BundleReader
from recell.bundle.staging import StagingStore, list_required_contents
from recell.bundle.transfer import (
    INGEST_ENTRIES,
    INGEST_PACK,
    EntriesRequest,
    IngestRequest,
    ingest_entry_file,
    ingest_pack,
    salvage_pack,
)
from recell.bundle.writer import ProgressCallback
from recell.cluster.catalog_messages import ImportRecord
from recell.cluster.reachability import load_task_tables, load_unlinked_contents
from recell.cluster.store_client import StoreClient
from recell.cluster.variants import lookup_variants
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import Content
from recell.formats.entry import EntryKind, make_key
from recell.formats.errors import ContentMissingError
from recell.notebook.checkpoint_records import load_record

# Publishing is limited by the processor, not by latency.
ENTRY_FILES_PER_NODE = 2
# A stolen pack crosses the cluster's network once more, but avoids its primary's slow route to the bundle.
STOLEN_PACKS_PER_NODE = 3


async def ingest_packs(
    store: StoreClient,
    reader: BundleReader,
    packs: Sequence[Pack],
    verified_names: Container[str],
    on_progress: ProgressCallback,
    on_finish: Callable[[Pack, int], None] = lambda pack, added_size: None,
    *,
    salvages_packs: bool = False,
) -> None:
    """Ingest `packs` under the GC session of `store`, calling `on_finish(pack, bytes added)` for each.

    With `salvages_packs`, InvalidBundleError is raised only after every intact blob is stored.
    """
    errors: list[InvalidBundleError] = []
    url = reader.location.url
    finished_size, total_size = 0, sum(pack.footer.end for pack in packs)

    def finish_pack(index: int, added_size: int) -> None:
        nonlocal finished_size
        finished_size += packs[index].footer.end
        on_finish(packs[index], added_size)
        on_progress(finished_size, total_size)

    async def ingest_locally(request: IngestRequest) -> int:
        try:
            return await ingest_pack(store, request)
        except InvalidBundleError as error:
            if not salvages_packs:
                raise
            errors.append(CorruptPackError(str(error)) if await salvage_pack(store, request) else error)
        return 0

    replicas = await find_replicas(store, [pack.median_digest for pack in packs])
    requests = [
        (
            addresses[:1],
            IngestRequest(url, pack.footer, store.gc_epoch, pack.footer.name in verified_names),
        )
        for pack, addresses in zip(packs, replicas, strict=True)
    ]
    await distribute_requests(
        store,
        INGEST_PACK,
        requests,
        ingest_locally,
        finish_pack,
        max_stolen_count=STOLEN_PACKS_PER_NODE,
    )
    if errors:
        raise max(errors, key=lambda error: isinstance(error, CorruptPackError))


async def ingest_entries(store: StoreClient, reader: BundleReader, namespace: str = "") -> None:
    """Check the task entries, and publish them under the GC session of `store`."""
    addresses = tuple(store.routes.addresses.values())
    requests = [
        (addresses, EntriesRequest(reader.location.url, reader.digest, index, store.gc_epoch, namespace))
        for index in range(len(reader.manifest.entries))
    ]
    run_locally = functools.partial(ingest_entry_file, store, reader)
    await distribute_requests(
        store, INGEST_ENTRIES, requests, run_locally, lambda *_: None, ENTRY_FILES_PER_NODE
    )


async def confirm_contents(store: StoreClient, reader: BundleReader) -> None:
    """Protect all that the bundle references from GC. Raises InvalidBundleError if the store lacks any."""
    manifest, walker = reader.manifest, StagingStore(store)
    confirmed, missing = await walker.walk_contents([manifest.checkpoint, manifest.details])
    async for entries in reader.iterate_entries():
        contents = [content for item in entries for content in list_required_contents(item.entry)]
        missing += (await walker.walk_contents(contents, confirmed))[1]
    if missing:
        advice = (
            f"; first import the bundle that it extends, {', '.join(manifest.bases)}"
            if manifest.bases
            else ""
        )
        raise InvalidBundleError(f"The bundle is incomplete: it lacks {len(missing)} blob(s){advice}")


async def confirm_import(store: StoreClient, record: ImportRecord) -> None:
    """As `confirm_contents`, from the checkpoint of `record` alone. Raises ContentMissingError."""
    walker = StagingStore(store)

    async def confirm(contents: Iterable[Content]) -> None:
        if missing := (await walker.walk_contents(contents))[1]:
            raise ContentMissingError(f"The store lacks {len(missing)} blob(s) of {record.name}")

    if not record.checkpoint:
        raise ContentMissingError(f"The import of {record.name} does not name its checkpoint")
    await confirm([record.checkpoint, record.details])
    cells = (await load_record(walker.contents, record.checkpoint, Checkpoint)).cells
    await confirm(await load_unlinked_contents(walker.contents, cells))
    for table in await load_task_tables(walker.contents, (cell.tasks for cell in cells)):
        keys = (make_key(EntryKind.TASK, item, record.namespace) for item in table.fingerprints)
        entries = await lookup_variants(store, list(zip(keys, table.variants, strict=True)))
        if not (record.is_indexed or all(entries)):
            raise ContentMissingError(f"The index lacks tasks of {record.name}")
        await confirm(content for entry in entries if entry for content in list_required_contents(entry))
