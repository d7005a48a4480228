"""Local reads and writes that primaries and backups share."""

from collections.abc import Mapping, Sequence

from recell.cluster.replication.records import VERSION, Record
from recell.formats.blob import Blob, decode_blob
from recell.formats.digest import Digest
from recell.formats.entry import EntryKind, Key
from recell.formats.errors import CorruptDataError, StorageFullError
from recell.formats.pack import SealedBlob, seal_blob
from recell.storage.engine import StorageEngine
from recell.storage.node_storage import MIN_THREADED_BLOB_SIZE, AsyncStorage
from recell.storage.rows import BLOB_PREFIX, USE_TIME_SIZE

# A full disk that has refused more changes fails reads, because comparing them would block the event loop.
MAX_COMPARED_CHANGES = 50_000

_ENTRY_KINDS = frozenset(EntryKind)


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


async def sync_contents(storage: AsyncStorage) -> bool:
    """Return once all entries and blobs are durable, or raise StorageFullError.

    Returns False if a full disk has refused only other changes: metadata, record versions and use times.
    """
    try:
        await storage.sync()
    except StorageFullError:
        table = storage.engine.table
        if table.pending_row_count > MAX_COMPARED_CHANGES or any(
            _get_content(key, durable) != _get_content(key, pending)
            for key, durable, pending in table.iterate_pending_changes()
        ):
            raise
        return False
    return True


def _get_content(key: bytes, row: bytes | None) -> object:
    if key[0] in _ENTRY_KINDS:
        return row and row[VERSION.size : -USE_TIME_SIZE]
    return key.startswith(BLOB_PREFIX) and row is not None


async def verify_blobs(storage: AsyncStorage, blobs: Sequence[Blob]) -> list[Blob]:
    """Return `blobs` in any order, with the compressed ones sealed. Raises CorruptDataError."""
    verified = [_verify_blob(blob) for blob in blobs if blob.size < MIN_THREADED_BLOB_SIZE]
    if large_blobs := [blob for blob in blobs if blob.size >= MIN_THREADED_BLOB_SIZE]:
        verified += await storage.run_blocking(lambda: list(map(_verify_blob, large_blobs)))
    return verified


def _verify_blob(blob: Blob) -> Blob:
    """Only a WriteBatch decodes to SealedBlob, so the seal of a client is never trusted."""
    if not blob.codec:
        decode_blob(blob)
        return blob
    sealed = seal_blob(blob)
    if not (isinstance(blob, SealedBlob) and blob.record_header):
        decode_blob(sealed)
    elif sealed.record_header != blob.record_header:
        raise CorruptDataError(f"Blob {blob.digest.hex()} changed after its primary verified it")
    return sealed
