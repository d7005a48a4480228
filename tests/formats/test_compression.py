"""The codecs of blobs, including those that only earlier releases wrote."""

import random
import subprocess
import sys

import numpy as np
import pytest
import zstandard

from recell.formats.compression import Codec, compress_data, decompress_data
from recell.formats.errors import CorruptDataError


def create_field(dtype, element_count=50_001):
    return np.random.default_rng(0).normal(280, 0.5, element_count).astype("f4").astype(dtype).tobytes()


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("prefix", [b"", b"abc"])
def test_field_of_any_length_and_alignment_shrinks(dtype, prefix):
    data = prefix + create_field(dtype)
    codec, compressed = compress_data(memoryview(data))
    assert codec == Codec.BLOSC
    assert len(compressed) < 0.6 * len(data)
    assert decompress_data(codec, compressed, len(data)) == data


@pytest.mark.parametrize("codec", [Codec.SHUFFLE4_ZSTD, Codec.SHUFFLE8_ZSTD])
@pytest.mark.parametrize("size", [3, *range(32_768, 32_777), 2**20, 2**20 + 5, 8 * 2**20])
def test_byte_shuffle_of_pack_version_1_is_readable(codec, size):
    data = random.Random(size).randbytes(size)
    shuffled = b"".join(data[index::codec] for index in range(codec))
    assert decompress_data(codec, zstandard.compress(shuffled), size) == data


def test_damaged_frame_is_refused_or_keeps_its_size():
    data = create_field("f4", 10_001)
    codec, compressed = compress_data(data)
    generator = random.Random(0)
    for size in (0, 3, 15, 20, len(compressed) - 1):
        with pytest.raises(CorruptDataError):
            decompress_data(codec, compressed[:size], len(data))
    for index in [*range(32)] * 20 + generator.sample(range(len(compressed)), 500):
        damaged = bytearray(compressed)
        damaged[index] ^= generator.randrange(1, 256)
        try:
            assert len(decompress_data(codec, damaged, len(data))) == len(data)
        except CorruptDataError:
            continue


def test_compression_imports_no_numpy_and_leaves_blosc_usable():
    source = """
import array, sys
from recell.formats.compression import Codec, CorruptDataError, compress_data, decompress_data
data = array.array("i", range(100_000)).tobytes()
codec, compressed = compress_data(data)
assert codec == Codec.BLOSC and not {"numpy", "blosc"} & sys.modules.keys()
import blosc
assert blosc.decompress(blosc.compress(data)) == decompress_data(codec, compressed, len(data)) == data
try:
    decompress_data(codec, compressed[:-1], len(data))
except CorruptDataError:
    print("refused")
"""
    assert subprocess.check_output([sys.executable, "-c", source]) == b"refused\n"
