"""The layout of a sorted run, which is an immutable file of index rows (journal/sorted-runs.md).

    file      blocks, row directory, Bloom filter words, fence prefixes, block offsets, long fences
    block     a MessagePack map, then the CRC-32 of the block
    value     nil for a tombstone, or the row's value followed by the CRC-32 of the row

Every checksum is seeded with the run's random id, so bytes from another file, such as an earlier content
of the same sectors, are invalid. A block's fence is a lower bound of its keys that exceeds all earlier keys.
"""

from collections.abc import Iterable
from zlib import crc32

import msgspec

from recell.formats.digest import Buffer
from recell.storage.log import Changes

BLOCK_SIZE = 1024
CRC_SIZE = 4
WORD_SIZE = 8
# The CRC-32 of any message followed by its own little-endian CRC-32.
CRC_RESIDUE = 0x2144DF1C

_decode_rows = msgspec.msgpack.Decoder(Changes).decode
_encode_rows = msgspec.msgpack.Encoder().encode


class RunInfo(msgspec.Struct, frozen=True):
    """The manifest's record of a run."""

    run_id: int
    row_count: int
    block_count: int
    slot_count: int
    filter_word_count: int
    metadata_offset: int
    metadata_crc: int
    size: int


def get_file_name(run_id: int) -> str:
    return f"{run_id:016x}.run"


def get_seed(run_id: int) -> int:
    return run_id & 0xFFFFFFFF


def get_prefix(key: bytes) -> int:
    """Prefixes have the order of their keys, but distinct keys may have the same."""
    return int.from_bytes(key[:WORD_SIZE].ljust(WORD_SIZE, b"\0"))


def get_first_key(prefix: int) -> bytes:
    return prefix.to_bytes(WORD_SIZE).rstrip(b"\0")


def append_row_crcs(
    seed: int, key_hashes: Iterable[int], values: Iterable[bytes | None]
) -> list[bytes | None]:
    return [
        None if value is None else value + crc32(value, key_hash ^ seed).to_bytes(CRC_SIZE, "little")
        for key_hash, value in zip(key_hashes, values, strict=True)
    ]


def strip_row_crcs(values: Iterable[bytes | None]) -> list[bytes | None]:
    return [value and value[:-CRC_SIZE] for value in values]


def encode_block(seed: int, block_index: int, rows: Changes) -> bytes:
    data = _encode_rows(rows)
    return data + crc32(data, seed ^ block_index).to_bytes(CRC_SIZE, "little")


def is_block_intact(seed: int, block_index: int, block: Buffer) -> bool:
    return crc32(block, seed ^ block_index) == CRC_RESIDUE


def decode_block(block: Buffer) -> Changes:
    return _decode_rows(block[:-CRC_SIZE])
