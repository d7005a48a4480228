"""A primary verifies a compressed blob against its digest, and a backup against the primary's seal."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from recell.cluster.replication.replica_io import verify_blobs
from recell.cluster.store_messages import PUT_BLOBS, PutBlobsRequest
from recell.formats.blob import create_node, encode_blob
from recell.formats.compression import Codec
from recell.formats.errors import CorruptDataError
from recell.formats.pack import SealedBlob, encode_record_header, parse_record, seal_blob

BLOB, OTHER_BLOB = (encode_blob(create_node(word * 100_000)) for word in (b"hot", b"dry"))
CHANGES = [
    {"data": OTHER_BLOB.data},
    {"digest": OTHER_BLOB.digest},
    {"children": OTHER_BLOB.digest},
    {"size": BLOB.size + 1},
    {"codec": Codec.RAW},
    {"codec": Codec.SHUFFLE4_ZSTD},
]


def verify_blob(blob):
    return asyncio.run(verify_blobs(SimpleNamespace(run_blocking=asyncio.to_thread), [blob]))[0]


def send_to_backup(blob):
    return verify_blob(msgspec.msgpack.decode(msgspec.msgpack.encode(blob), type=SealedBlob))


def test_backup_stores_a_sealed_blob_without_decompressing_it(monkeypatch):
    sealed = verify_blob(BLOB)
    monkeypatch.delattr("recell.cluster.replication.replica_io.decode_blob")
    copy = send_to_backup(sealed)
    assert parse_record(encode_record_header(copy) + copy.data) == BLOB


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_backup_refuses_a_blob_that_changed_on_the_primary(change, is_sealed):
    with pytest.raises(CorruptDataError):
        send_to_backup(replace(verify_blob(BLOB) if is_sealed else BLOB, **change))


@pytest.mark.parametrize("change", CHANGES)
def test_primary_ignores_the_seal_of_a_client(change):
    body = msgspec.msgpack.encode(PutBlobsRequest(0, [seal_blob(replace(BLOB, **change))]))
    with pytest.raises(CorruptDataError):
        verify_blob(*PUT_BLOBS.decode_request(body).blobs)
