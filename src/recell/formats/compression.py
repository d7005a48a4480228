"""Chunk compression: Blosc's bit shuffle with LZ4 for numbers, and Zstandard for everything else.

Every byte of a result is compressed once and decompressed by each store node that verifies it, so the codec
sets the cost of saving. On floating-point fields, a bit shuffle with LZ4 is as small as a byte shuffle with
Zstandard, in a third of the time (journal/data-path.md).
"""

import enum
import importlib.machinery
import importlib.util
import struct
import sys
from collections.abc import Callable
from types import ModuleType

import zstandard

from recell.formats.digest import Buffer
from recell.formats.errors import CorruptDataError

MIN_COMPRESSED_SIZE = 32 * 1024
SAMPLE_SIZE = 8 * 1024
# A chunk is stored raw unless a sample shrinks to this fraction (journal/chunks-and-compression.md).
MAX_COMPRESSED_FRACTION = 0.75
# Zstandard is slower, so its sample must be smaller than Blosc's by this factor.
MIN_ZSTD_ADVANTAGE = 1.15

_ELEMENT_SIZES = (2, 4, 8)
_BLOSC_LEVEL = 5
# Blosc leaves a block unshuffled unless it has a multiple of 8 elements.
_BLOSC_ALIGNMENT = 8 * max(_ELEMENT_SIZES)
_BLOSC_MODULE_NAME = "blosc.blosc_extension"
# Format version, codec version, flags, element size; sizes of the output, of a block and of the frame; the
# offset of the block and its stored size.
_UNCOMPRESSED_HEADER = struct.Struct("<4B5I")
_SHUFFLED_UNSPLIT_FLAGS = 0x11


class Codec(enum.IntEnum):
    """Encoding of a blob's data."""

    RAW = 0
    ZSTD = 1
    BLOSC = 2
    """A Blosc frame of the longest prefix that is a multiple of 64 bytes, then the other bytes."""
    SHUFFLE4_ZSTD = 4
    """Only version 1 of the pack format was written with a byte shuffle. The value is the element size."""
    SHUFFLE8_ZSTD = 8


def _load_blosc() -> ModuleType:
    """Load only the extension module. Its package imports numpy and unittest, which takes 0.14 s."""
    if (module := sys.modules.get(_BLOSC_MODULE_NAME)) is None:
        package = importlib.util.find_spec("blosc")
        finder = importlib.machinery.PathFinder
        spec = package and finder.find_spec(_BLOSC_MODULE_NAME, package.submodule_search_locations)
        if spec is None or spec.loader is None:
            raise ModuleNotFoundError("recell needs the package blosc (python-blosc on conda-forge)")
        spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
        sys.modules.pop(_BLOSC_MODULE_NAME, None)
    return module


_blosc = _load_blosc()


def compress_data(data: Buffer) -> tuple[Codec, Buffer]:
    """Encode `data` with the codec that shrinks a sample of it most."""
    if len(data) < MIN_COMPRESSED_SIZE:
        return Codec.RAW, data
    sample = data[len(data) // 2 : len(data) // 2 + SAMPLE_SIZE]
    compressor = zstandard.ZstdCompressor(level=1)
    zstd_size = len(compressor.compress(sample))
    blosc_size, element_size = min((len(_compress_blosc(sample, size)), size) for size in _ELEMENT_SIZES)
    if min(zstd_size, blosc_size) > SAMPLE_SIZE * MAX_COMPRESSED_FRACTION:
        return Codec.RAW, data
    if zstd_size * MIN_ZSTD_ADVANTAGE < blosc_size:
        codec, compressed = Codec.ZSTD, compressor.compress(data)
    else:
        codec, compressed = Codec.BLOSC, _compress_blosc(data, element_size)
    return (codec, compressed) if len(compressed) < len(data) else (Codec.RAW, data)


def decompress_data(codec: Codec, data: Buffer, size: int) -> Buffer:
    """Invert `compress_data`, allocating at most `size` bytes for the output."""
    if codec == Codec.RAW:
        return data
    try:
        if codec == Codec.BLOSC:
            return _decompress_blosc(memoryview(data), size)
        _check_declared_size(zstandard.frame_content_size(data), size)
        decompressed = zstandard.ZstdDecompressor().decompress(data)
    except (zstandard.ZstdError, _blosc.error) as error:
        raise CorruptDataError(f"Compressed frame is invalid: {error}") from error
    return decompressed if codec == Codec.ZSTD else _unshuffle_bytes(decompressed, codec)


def _compress_blosc(data: Buffer, element_size: int) -> bytes:
    view, prefix_size = memoryview(data), len(data) - len(data) % _BLOSC_ALIGNMENT
    frame = _call_blosc(
        _blosc.compress, view[:prefix_size], element_size, _BLOSC_LEVEL, _blosc.BLOSC_BITSHUFFLE, "lz4"
    )
    return frame + bytes(view[prefix_size:])


def _decompress_blosc(data: memoryview, size: int) -> bytes:
    suffix_size = size % _BLOSC_ALIGNMENT
    frame = data[: max(len(data) - suffix_size, 0)]
    _check_declared_size(int.from_bytes(frame[4:8], "little"), size - suffix_size)
    return _call_blosc(_blosc.decompress, frame, False) + bytes(data[len(frame) :])


def _call_blosc(function: Callable[..., bytes], *arguments: object) -> bytes:
    # This also selects the functions of Blosc that share no state between threads. `import blosc` resets it.
    _blosc.set_releasegil(True)
    return function(*arguments)


def _check_declared_size(declared_size: int, size: int) -> None:
    if declared_size != size:
        raise CorruptDataError(f"Compressed frame declares {declared_size} bytes, expected {size}")


def _unshuffle_bytes(data: bytes, element_size: int) -> Buffer:
    """Interleave `data`, which has the first bytes of all elements, then their second bytes, and so on.

    Blosc does that with vector instructions for a frame whose one block is shuffled but not compressed.
    """
    element_count, suffix_size = divmod(len(data), element_size)
    if not element_count:
        return data
    # The first `suffix_size` planes have one more byte.
    starts = [index * element_count + min(index, suffix_size) for index in range(element_size)]
    planes = [memoryview(data)[start : start + element_count] for start in starts]
    suffix = bytes(data[start + element_count] for start in starts[:suffix_size])
    size = len(data)
    header = _UNCOMPRESSED_HEADER.pack(
        2, 1, _SHUFFLED_UNSPLIT_FLAGS, element_size, size, size, _UNCOMPRESSED_HEADER.size + size, 20, size
    )
    return _call_blosc(_blosc.decompress, b"".join([header, *planes, suffix]), False)
