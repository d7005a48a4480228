"""Checks of a bundle that need no cluster."""

import asyncio

from recell.bundle.errors import InvalidBundleError
from recell.bundle.location import run_request
from recell.bundle.manifest import Pack
from recell.bundle.packs import verify_pack
from recell.bundle.paths import check_effects, check_source
from recell.bundle.reader import BundleReader
from recell.cluster.content_client import ContentClient
from recell.cluster.imports import ImportDetails
from recell.cluster.pipeline import map_concurrently
from recell.formats.checkpoint import IndexedEntry
from recell.formats.entry import EntryKind
from recell.formats.trace import EffectKind, Effects, FileEffect
from recell.notebook.checkpoint_records import (
    CheckpointRecords,
    load_checkpoint_records,
    load_record,
    load_records,
)

_ENTRY_KINDS = {EntryKind.TASK, EntryKind.CELL, EntryKind.CELL_READS}


async def load_checked_records(
    reader: BundleReader, is_sample: bool = False
) -> tuple[CheckpointRecords, ImportDetails]:
    """Return the bundle's records, after checking the sizes of its files and that its paths are confined."""
    size_check = asyncio.ensure_future(reader.check_files(is_sample))
    try:
        records, details = await asyncio.gather(
            load_checkpoint_records(reader.contents, reader.manifest.checkpoint),
            load_record(reader.contents, reader.manifest.details, ImportDetails),
        )
    finally:
        # Its error takes precedence, because it names the cause of a failed read.
        await size_check
    check_source(records.source)
    check_effects([*details.input_files, *(item for effects in records.effects for item in effects.files)])
    directories = details.layout.required_directories if details.layout else ()
    check_effects(FileEffect(EffectKind.MAKE_DIRECTORY, path) for path in directories)
    await check_entries(reader.contents, records.checkpoint.index_entries)
    return records, details


async def check_entries(contents: ContentClient, entries: list[IndexedEntry]) -> None:
    if kinds := {item.kind for item in entries} - _ENTRY_KINDS:
        raise InvalidBundleError(f"The bundle is unsafe: it has an index entry of kind {min(kinds).name}")
    records = await load_records(contents, (item.entry.effects for item in entries), Effects)
    check_effects(item for effects in records.values() for item in effects.files)


async def verify_bundle(reader: BundleReader) -> None:
    """Read every byte of the bundle and verify it against the manifest."""
    await load_checked_records(reader)
    await reader.verify_table()
    async for entries in reader.iterate_entries():
        await check_entries(reader.contents, entries)
    await verify_packs(reader, await reader.list_packs())


async def verify_packs(reader: BundleReader, packs: list[Pack]) -> None:
    async for _ in map_concurrently(
        lambda pack: run_request(verify_pack, reader.location, pack.footer), packs
    ):
        pass
