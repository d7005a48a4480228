"""The byte shuffle, which uses numpy only in a process that has imported it."""

import sys

import numpy as np
import pytest

from recell.formats.compression import Codec, compress_data, decompress_data


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("suffix", [b"", b"abc"])
def test_encoding_is_the_same_without_numpy(monkeypatch, dtype, suffix):
    data = np.random.default_rng(0).normal(280, 0.5, 50_000).astype("f4").astype(dtype).tobytes() + suffix
    encoded = compress_data(memoryview(data))
    assert encoded[0] in (Codec.SHUFFLE4_ZSTD, Codec.SHUFFLE8_ZSTD)
    assert decompress_data(*encoded, len(data)) == data
    monkeypatch.delitem(sys.modules, "numpy")
    assert compress_data(memoryview(data)) == encoded
    assert decompress_data(*encoded, len(data)) == data
