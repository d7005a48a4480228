"""The pack parser returns the written blobs or raises a RecellError, whatever the bytes are."""

import contextlib
import io
import random
import struct
import tracemalloc
import zlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from recell.formats.blob import MAX_BLOB_SIZE, create_node, decode_blob, encode_blob
from recell.formats.errors import CorruptDataError, FormatVersionError
from recell.formats.pack import (
    PACK_HEADER,
    encode_record_header,
    get_record_size,
    parse_record,
    parse_record_header,
    read_pack,
)
from tests.support.blobs import create_random_blob

BLOBS = [
    create_random_blob(random.Random(0), 100),
    create_random_blob(random.Random(1), 0, children=bytes(range(64))),
    encode_blob(create_node(b"compressible" * 10_000)),
]
RECORDS = [encode_record_header(blob) + blob.data for blob in BLOBS]
PACK = b"".join([PACK_HEADER, *RECORDS])


def test_round_trip():
    assert list(read_pack(io.BytesIO(PACK))) == BLOBS
    assert list(map(get_record_size, BLOBS)) == list(map(len, RECORDS))


def test_children_are_readable_without_the_data():
    blob = create_random_blob(random.Random(2), 100, children=bytes(32))
    assert parse_record_header(encode_record_header(blob)).children == blob.children


def test_every_bit_flip_is_detected():
    for bit_index in range(8 * len(PACK)):
        corrupt = bytearray(PACK)
        corrupt[bit_index // 8] ^= 1 << bit_index % 8
        with pytest.raises((CorruptDataError, FormatVersionError)):
            list(read_pack(io.BytesIO(corrupt)))


@pytest.mark.parametrize("record", RECORDS, ids=["raw", "children", "compressed"])
def test_every_truncation_is_detected(record):
    for size in range(len(record)):
        with pytest.raises(CorruptDataError):
            parse_record(record[:size])


def test_newer_version_is_refused():
    with pytest.raises(FormatVersionError, match="version 3"):
        list(read_pack(io.BytesIO(PACK_HEADER[:-4] + struct.pack("<I", 3))))


SIZES = st.integers(0, 128) | st.integers(0, 2**32 - 1)


@settings(max_examples=1000, deadline=None, database=None, derandomize=True)
@given(st.integers(0, 9), st.sampled_from([0, 32]) | SIZES, SIZES, SIZES, st.binary(max_size=200))
def test_forged_header_with_valid_crc_is_refused_in_bounded_memory(
    codec, children_size, size, data_size, rest
):
    fields = struct.pack("<32sBIII8s", bytes(32), codec, children_size, size, data_size, b"")
    record = struct.pack("<I", zlib.crc32(fields + rest[:children_size])) + fields + rest
    tracemalloc.start()
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(tracemalloc.stop)
        with pytest.raises(CorruptDataError):
            list(map(decode_blob, read_pack(io.BufferedReader(io.BytesIO(PACK_HEADER + record)))))
        assert tracemalloc.get_traced_memory()[1] < 2 * MAX_BLOB_SIZE
