"""Local reads and writes that primaries and backups share."""

import functools
from collections.abc import Mapping, Sequence

from recell.cluster.replication.records import Record
from recell.formats.blob import Blob, decode_blob
from recell.formats.digest import Digest
from recell.formats.entry import Key
from recell.storage.engine import StorageEngine
from recell.storage.node_storage import MIN_THREADED_BLOB_SIZE, AsyncStorage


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
    _decode_blobs([blob for blob in blobs if blob.size < MIN_THREADED_BLOB_SIZE])
    if large_blobs := [blob for blob in blobs if blob.size >= MIN_THREADED_BLOB_SIZE]:
        await storage.run_blocking(functools.partial(_decode_blobs, large_blobs))


def _decode_blobs(blobs: list[Blob]) -> None:
    for blob in blobs:
        decode_blob(blob)
