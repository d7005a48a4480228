"""Copying one pack or file of entries between the store and a bundle, in a store node or in the client."""

import asyncio
import contextlib

import msgspec

from recell.bundle.errors import InvalidBundleError
from recell.bundle.location import BundleLocation, run_request
from recell.bundle.manifest import Extent
from recell.bundle.packs import (
    WrittenPack,
    list_records,
    read_intact_records,
    read_records,
    verify_blobs,
    write_pack,
)
from recell.bundle.reader import BundleReader
from recell.bundle.verification import check_entries
from recell.cluster.content_client import BlobSource, BlobStore
from recell.cluster.replication.entry_lists import make_retired_key
from recell.cluster.store_client import StoreClient
from recell.formats.batches import split_by_length
from recell.formats.checkpoint import IndexedEntry
from recell.formats.digest import Digest
from recell.formats.entry import make_key
from recell.formats.errors import ContentMissingError, CorruptDataError
from recell.rpc.method import Method

# Other requests wait behind each batch in the event loops of the store nodes.
_PUBLISH_BATCH_SIZE = 1024


class ExportRequest(msgspec.Struct):
    """`attempt_id` must be in the location's marker file, which shows that the client may write there."""

    url: str
    attempt_id: str
    digests: list[Digest]


class IngestRequest(msgspec.Struct):
    """With `is_verified`, the blobs that the store already holds are not read."""

    url: str
    footer: Extent
    gc_epoch: int
    is_verified: bool


class EntriesRequest(msgspec.Struct):
    """`index` selects one of the manifest's `entries`. An empty `namespace` stands for `digest`."""

    url: str
    digest: str
    index: int
    gc_epoch: int
    namespace: str = ""


EXPORT_PACK = Method("bundle.export_pack", ExportRequest, WrittenPack)
INGEST_PACK = Method("bundle.ingest_pack", IngestRequest, int)
INGEST_ENTRIES = Method("bundle.ingest_entries", EntriesRequest, None)
# Takes a URL, and loads its file system's library, which can take seconds.
OPEN_LOCATION = Method("bundle.open_location", str, None)
# Takes a bundle's URL and digest, and raises unless the node can read it.
CHECK_ACCESS = Method("bundle.check_access", tuple[str, str], None)
# Raises if the caller may not begin a new import, because of a storage quota.
ADMIT_IMPORT = Method("bundle.admit_import", None, None)
# Makes the node look for attached imports now, and forget why earlier attempts failed.
START_INGEST = Method("bundle.start_ingest", None, None)
# Takes a namespace. Returns the ingested and total bytes, or raises the error of the last attempt.
GET_PROGRESS = Method("bundle.get_progress", str, tuple[int, int])


async def export_pack(
    get_blobs: BlobSource, request: ExportRequest, read_local_blobs: BlobSource | None = None
) -> WrittenPack:
    """`read_local_blobs` is tried first, and has verified the blobs that it returns."""
    location = (await run_request(BundleLocation, request.url)).require_marker(request.attempt_id)
    await run_request(location.check_marker)
    local_blobs = await read_local_blobs(request.digests) if read_local_blobs else []
    blobs = {blob.digest: blob for blob in local_blobs if blob}
    if remote_digests := [digest for digest in request.digests if digest not in blobs]:
        fetched = [blob for blob in await get_blobs(remote_digests) if blob]
        if lost_count := len(remote_digests) - len(fetched):
            raise ContentMissingError(f"The store lost {lost_count} blob(s); export again")
        await asyncio.to_thread(verify_blobs, fetched)
        blobs |= {blob.digest: blob for blob in fetched}
    return await run_request(write_pack, location, [blobs[digest] for digest in request.digests])


async def ingest_pack(store: BlobStore, request: IngestRequest) -> int:
    """Store the blobs of one pack that `store` lacks, and return their size in the pack."""
    location, name = await run_request(BundleLocation, request.url), request.footer.name
    records = await run_request(list_records, location, request.footer)
    missing = set(await store.confirm_blobs([item.digest for item in records]))
    new_records = [item for item in records if item.digest in missing]
    if records := new_records if request.is_verified else records:
        blobs = await run_request(read_records, location, name, records)
        try:
            # Each replica verifies the digests of what it stores.
            await asyncio.gather(
                store.put_blobs([blob for blob in blobs if blob.digest in missing]),
                asyncio.to_thread(verify_blobs, [blob for blob in blobs if blob.digest not in missing]),
            )
        except CorruptDataError as error:
            raise InvalidBundleError(f"{request.url}/{name} is corrupt: {error}") from error
    return sum(item.size for item in new_records)


async def salvage_pack(store: BlobStore, request: IngestRequest) -> bool:
    """Store the intact blobs of a corrupt pack. Return False if the pack is absent or truncated instead."""
    location = await run_request(BundleLocation, request.url)
    if await run_request(location.get_size, request.footer.name) != request.footer.end:
        return False
    with contextlib.suppress(InvalidBundleError, CorruptDataError):
        records = await run_request(list_records, location, request.footer)
        missing = set(await store.confirm_blobs([item.digest for item in records]))
        if records := [item for item in records if item.digest in missing]:
            await store.put_blobs(
                await run_request(read_intact_records, location, request.footer.name, records)
            )
    return True


async def ingest_entry_file(store: StoreClient, reader: BundleReader, request: EntriesRequest) -> None:
    for entries in split_by_length(await reader.read_entries(request.index), _PUBLISH_BATCH_SIZE):
        await check_entries(reader.contents, entries)
        await publish_entries(store, request.namespace or reader.digest, entries)


async def publish_entries(store: StoreClient, namespace: str, entries: list[IndexedEntry]) -> None:
    """Publish `entries`, except those that were invalidated since an earlier import of the same bundle."""
    items = [(make_key(item.kind, item.fingerprint, namespace), item.entry) for item in entries]
    retired_lists = await store.lookup([make_retired_key(key) for key, _ in items], is_provisional=True)
    pairs = zip(items, retired_lists, strict=True)
    await store.publish([item for item, retired in pairs if item[1] not in retired])
