"""Chunk compression: Zstandard, after a byte shuffle where that helps."""

import enum
import sys

import zstandard

from recell.formats.digest import Buffer
from recell.formats.errors import CorruptDataError

MIN_COMPRESSED_SIZE = 32 * 1024
SAMPLE_SIZE = 8 * 1024
# A chunk is stored raw unless a sample shrinks to this fraction (journal/chunks-and-compression.md).
MAX_COMPRESSED_FRACTION = 0.75


class Codec(enum.IntEnum):
    """Encoding of a blob's data. A nonzero value is the element size of the byte shuffle."""

    RAW = 0
    ZSTD = 1
    SHUFFLE4_ZSTD = 4
    SHUFFLE8_ZSTD = 8


def compress_data(data: Buffer) -> tuple[Codec, Buffer]:
    """Encode `data` with the codec that shrinks a sample of it most."""
    if len(data) < MIN_COMPRESSED_SIZE:
        return Codec.RAW, data
    compressor = zstandard.ZstdCompressor(level=1)
    sample = bytes(data[len(data) // 2 : len(data) // 2 + SAMPLE_SIZE])
    sample_size, codec = min(
        (len(compressor.compress(_shuffle_bytes(sample, codec))), codec) for codec in Codec if codec
    )
    if sample_size > SAMPLE_SIZE * MAX_COMPRESSED_FRACTION:
        return Codec.RAW, data
    compressed = compressor.compress(_shuffle_bytes(data, codec))
    return (codec, compressed) if len(compressed) < len(data) else (Codec.RAW, data)


def decompress_data(codec: Codec, data: Buffer, size: int) -> Buffer:
    """Invert `compress_data`, allocating at most `size` bytes for the output."""
    if codec == Codec.RAW:
        return data
    try:
        if zstandard.frame_content_size(data) != size:
            raise CorruptDataError(f"Compressed frame does not declare the expected size of {size} bytes")
        shuffled = zstandard.ZstdDecompressor().decompress(data)
    except zstandard.ZstdError as error:
        raise CorruptDataError(f"Compressed frame is invalid: {error}") from error
    return _shuffle_bytes(shuffled, codec, is_inverse=True)


def _shuffle_bytes(data: Buffer, element_size: int, is_inverse: bool = False) -> Buffer:
    """Group the first bytes of all elements, then their second bytes, and so on; or undo that."""
    if element_size == 1:
        return data
    result, offset = bytearray(len(data)), 0
    # numpy copies without the GIL. It is optional and slow to import, so it is used only if it is loaded.
    view = getattr(sys.modules.get("numpy"), "frombuffer", None) if len(data) > SAMPLE_SIZE else None
    source, target = (view(data, "u1"), view(result, "u1")) if view else (bytes(data), result)
    for index in range(element_size):
        plane_size = len(range(index, len(data), element_size))
        if is_inverse:
            target[index::element_size] = source[offset : offset + plane_size]
        else:
            target[offset : offset + plane_size] = source[index::element_size]
        offset += plane_size
    return result
