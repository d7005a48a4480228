"""Packs: files of blob records, used by store nodes and bundles.

A pack starts with PACK_HEADER. A record is a fixed header, the child digests and the blob's data.
A CRC covers the header and the children, so both can be trusted without reading the data.
"""

import struct
import zlib
from collections.abc import Iterator
from typing import BinaryIO

from blake3 import blake3

from recell.formats.blob import MAX_BLOB_SIZE, Blob, hash_node
from recell.formats.compression import Codec
from recell.formats.digest import DIGEST_SIZE, Buffer
from recell.formats.errors import CorruptDataError, FormatVersionError

PACK_VERSION = 2
_PACK_MAGIC = b"recell-pack\n"
PACK_HEADER = _PACK_MAGIC + PACK_VERSION.to_bytes(4, "little")
READABLE_PACK_HEADERS = {
    _PACK_MAGIC + version.to_bytes(4, "little") for version in range(1, PACK_VERSION + 1)
}

_CRC_SIZE = 4
# digest, codec, size of the children, uncompressed size, size of the data, checksum of compressed data
_FIELDS = struct.Struct("<32sBIII8s")
_HEADER = struct.Struct("<I" + _FIELDS.format[1:])
RECORD_HEADER_SIZE = _HEADER.size
_CODECS = {codec.value: codec for codec in Codec}


class SealedBlob(Blob, array_like=True, gc=False):
    """A blob with the header of its record, which a store node computed before it verified the blob.

    The header covers every field and has a checksum of the data. A copy that yields the same header therefore
    needs no decompression to be verified. Any other blob decodes as one with an empty `record_header`.
    """

    record_header: bytes = b""


def check_pack_header(header: Buffer) -> None:
    """Raise unless `header`, the first len(PACK_HEADER) bytes of a file, starts a readable pack."""
    if len(header) != len(PACK_HEADER) or header[: len(_PACK_MAGIC)] != _PACK_MAGIC:
        raise CorruptDataError("File does not start with a pack header")
    if bytes(header) not in READABLE_PACK_HEADERS:
        raise FormatVersionError(
            f"Pack has format version {int.from_bytes(header[len(_PACK_MAGIC) :], 'little')}, "
            f"but this release reads up to version {PACK_VERSION}; upgrade recell"
        )


def get_record_size(blob: Blob) -> int:
    return RECORD_HEADER_SIZE + len(blob.children) + len(blob.data)


def seal_blob(blob: Blob) -> SealedBlob:
    return SealedBlob(blob.digest, blob.children, blob.codec, blob.size, blob.data, _compute_header(blob))


def encode_record_header(blob: Blob) -> bytes:
    """Return the bytes that precede `blob.data` in its record."""
    return (isinstance(blob, SealedBlob) and blob.record_header) or _compute_header(blob)


def _compute_header(blob: Blob) -> bytes:
    checksum = _compute_checksum(blob.data) if blob.codec else b""
    fields = _FIELDS.pack(blob.digest, blob.codec, len(blob.children), blob.size, len(blob.data), checksum)
    header = fields + blob.children
    return zlib.crc32(header).to_bytes(_CRC_SIZE, "little") + header


def parse_record_header(record: Buffer) -> Blob:
    """Return the blob in `record` without checking its data, which may be truncated or absent."""
    view = memoryview(record)
    crc, digest, codec, children_size, size, data_size, _ = _unpack_header(view)
    data_offset = RECORD_HEADER_SIZE + children_size
    if zlib.crc32(view[_CRC_SIZE:data_offset]) != crc:
        raise CorruptDataError("Pack record header does not match its CRC")
    children = bytes(view[RECORD_HEADER_SIZE:data_offset]) if children_size else b""
    return Blob(digest, children, _CODECS[codec], size, view[data_offset : data_offset + data_size])


def parse_record(record: Buffer) -> Blob:
    """Return the blob at the start of `record`, without copying or decompressing its data.

    Raises CorruptDataError if the record changed since it was written. A record from an untrusted
    writer also needs `decode_blob`, which verifies compressed data against the digest.
    """
    blob = parse_record_header(record)
    if blob.codec:
        is_intact = _compute_checksum(blob.data) == _unpack_header(record)[-1]
    else:
        is_intact = hash_node(blob.children, blob.data) == blob.digest
    if not is_intact:
        raise CorruptDataError(f"Data of blob {blob.digest.hex()} is truncated or corrupt")
    return blob


def read_pack(stream: BinaryIO) -> Iterator[Blob]:
    """Yield, through `parse_record`, the blobs of a pack whose records are contiguous."""
    check_pack_header(stream.read(len(PACK_HEADER)))
    while header := stream.read(RECORD_HEADER_SIZE):
        *_, children_size, _, data_size, _ = _unpack_header(header)
        yield parse_record(header + stream.read(children_size + data_size))


def _unpack_header(record: Buffer) -> tuple[int, bytes, int, int, int, int, bytes]:
    if len(record) < RECORD_HEADER_SIZE:
        raise CorruptDataError(f"Pack record is truncated to {len(record)} bytes")
    fields = _HEADER.unpack_from(record)
    _, _, codec, children_size, size, data_size, _ = fields
    if (
        codec not in _CODECS
        or children_size % DIGEST_SIZE
        or children_size + max(size, data_size) > MAX_BLOB_SIZE
    ):
        raise CorruptDataError(
            f"Pack record header is invalid: codec={codec}, children_size={children_size}, "
            f"size={size}, data_size={data_size}, limit {MAX_BLOB_SIZE} bytes"
        )
    return fields


def _compute_checksum(data: Buffer) -> bytes:
    return blake3(data).digest(8)
