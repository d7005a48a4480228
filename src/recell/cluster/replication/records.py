"""Index records as replicas store them: a version, then the key's encoded entries.

The version is the big-endian (placement version, write number) at the primary, so the newer of two
records compares greater as bytes. A record with no entries is a tombstone.
"""

import struct
from typing import TypeAlias

import msgspec

from recell.formats.entry import Entry

Record: TypeAlias = bytes

VERSION = struct.Struct(">QQ")

_VERSION_SIZE = VERSION.size
_NO_ENTRIES = msgspec.msgpack.encode([])
_ARRAY_32_MARKER = b"\xdd"
_encode = msgspec.msgpack.encode
_decoder = msgspec.msgpack.Decoder(list[list[Entry]])


def encode_entries(version: bytes, entries: list[Entry]) -> Record:
    return version + _encode(entries)


def join_records(records: list[Record | None]) -> bytes:
    """Return the MessagePack encoding of the entry list of each record, without decoding any."""
    bodies = [record[_VERSION_SIZE:] if record else _NO_ENTRIES for record in records]
    return _ARRAY_32_MARKER + len(bodies).to_bytes(4) + b"".join(bodies)


def decode_joined_records(joined: bytes) -> list[list[Entry]]:
    return _decoder.decode(joined)


def decode_records(records: list[Record | None]) -> list[list[Entry]]:
    return _decoder.decode(join_records(records))


def get_version(record: Record) -> bytes:
    return record[:_VERSION_SIZE]


def replace_version(record: Record, version: bytes) -> Record:
    return version + record[_VERSION_SIZE:]


def is_written_since(record: Record | None, epoch: int) -> bool:
    return record is not None and record >= VERSION.pack(epoch, 0)
