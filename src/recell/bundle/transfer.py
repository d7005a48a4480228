"""Copying one pack between the store and a bundle, in a store node or in the client."""

import asyncio

import msgspec

from recell.bundle.errors import BundleAccessError, InvalidBundleError
from recell.bundle.location import BundleLocation
from recell.bundle.manifest import MARKER_NAME, Extent
from recell.bundle.packs import WrittenPack, list_records, read_records, verify_blobs, write_pack
from recell.cluster.content_client import BlobSource, BlobStore
from recell.formats.digest import Digest
from recell.formats.errors import ContentMissingError, CorruptDataError
from recell.rpc.method import Method

MAX_MARKER_SIZE = 1024


class ExportRequest(msgspec.Struct):
    """`export_id` must be in the location's marker file, which shows that the client may write there."""

    url: str
    export_id: str
    digests: list[Digest]


class IngestRequest(msgspec.Struct):
    """With `is_verified`, the blobs that the store already holds are not read."""

    url: str
    footer: Extent
    gc_epoch: int
    is_verified: bool


EXPORT_PACK = Method("bundle.export_pack", ExportRequest, WrittenPack)
INGEST_PACK = Method("bundle.ingest_pack", IngestRequest, int)
# Takes a bundle's URL and digest, and raises unless the node can read it.
CHECK_ACCESS = Method("bundle.check_access", tuple[str, str], None)
# Makes the node look for attached imports now.
START_INGEST = Method("bundle.start_ingest", None, None)


async def export_pack(get_blobs: BlobSource, request: ExportRequest) -> WrittenPack:
    location = await asyncio.to_thread(BundleLocation, request.url)
    if (
        await asyncio.to_thread(location.read_file, MARKER_NAME, MAX_MARKER_SIZE)
        != request.export_id.encode()
    ):
        raise BundleAccessError(f"{request.url}/{MARKER_NAME} does not belong to export {request.export_id}")
    blobs = [blob for blob in await get_blobs(request.digests) if blob]
    if len(blobs) < len(request.digests):
        raise ContentMissingError(f"The store lost {len(request.digests) - len(blobs)} blob(s); export again")
    await asyncio.to_thread(verify_blobs, blobs)
    return await asyncio.to_thread(write_pack, location, blobs)


async def ingest_pack(store: BlobStore, request: IngestRequest) -> int:
    """Store the blobs of one pack that `store` lacks, and return their size in the pack."""
    location, name = await asyncio.to_thread(BundleLocation, request.url), request.footer.name
    records = await asyncio.to_thread(list_records, location, request.footer)
    missing = set(await store.confirm_blobs([item.digest for item in records]))
    new_records = [item for item in records if item.digest in missing]
    if records := new_records if request.is_verified else records:
        blobs = await asyncio.to_thread(read_records, location, name, records)
        try:
            # Each replica verifies the digests of what it stores.
            await asyncio.gather(
                store.put_blobs([blob for blob in blobs if blob.digest in missing]),
                asyncio.to_thread(verify_blobs, [blob for blob in blobs if blob.digest not in missing]),
            )
        except CorruptDataError as error:
            raise InvalidBundleError(f"{request.url}/{name} is corrupt: {error}") from error
    return sum(item.size for item in new_records)
