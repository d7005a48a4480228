"""Local reads and writes that primaries and backups share."""

import functools
from collections.abc import Mapping, Sequence

from recell.cluster.replication.records import Record
from recell.cluster.store_messages import BLOB_BATCH_BYTES, measure_blob
from recell.formats.blob import Blob, decode_blob
from recell.formats.digest import Digest
from recell.formats.entry import Key
from recell.storage.engine import StorageEngine
from recell.storage.node_storage import AsyncStorage

# Smaller blobs verify faster on the event loop, because a thread must reacquire the GIL for each one.
THREADED_VERIFICATION_BYTES = 128 << 10


def apply_records(engine: StorageEngine, records: Mapping[Key, Record | None]) -> None:
    written = [(key, record) for key, record in records.items() if record is not None]
    engine.put_records(written)
    if len(written) < len(records):
        engine.delete_records(key for key, record in records.items() if record is None)


def apply_blobs(engine: StorageEngine, blobs: Mapping[Digest, Blob | None]) -> None:
    written = [blob for blob in blobs.values() if blob is not None]
    engine.put_blobs(written)
    if len(written) < len(blobs):
        engine.delete_blobs(digest for digest, blob in blobs.items() if blob is None)


async def verify_blobs(storage: AsyncStorage, blobs: Sequence[Blob]) -> None:
    """Raise CorruptDataError unless every blob matches its digest."""
    _decode_blobs([blob for blob in blobs if blob.size < THREADED_VERIFICATION_BYTES])
    if large_blobs := [blob for blob in blobs if blob.size >= THREADED_VERIFICATION_BYTES]:
        await storage.run_blocking(functools.partial(_decode_blobs, large_blobs))


async def read_blob_batch(storage: AsyncStorage, digests: Sequence[Digest]) -> list[Blob | None]:
    """Read the shortest prefix of `digests` whose blobs reach BLOB_BATCH_BYTES, or all of them."""
    buffered_blobs, locations = storage.engine.locate_blobs(digests)
    blob_count = byte_count = 0
    for digest in digests:
        if byte_count >= BLOB_BATCH_BYTES:
            break
        blob_count += 1
        if digest in locations:
            byte_count += locations[digest].size
        elif digest in buffered_blobs:
            byte_count += measure_blob(buffered_blobs[digest])
    return await storage.read_blobs(digests[:blob_count])


def _decode_blobs(blobs: list[Blob]) -> None:
    for blob in blobs:
        decode_blob(blob)
