"""Allocation of transfer buffers. Page faults cost more than the copies (journal/client-speed.md)."""

import contextlib
import ctypes
import mmap
import sys
from collections.abc import Callable

from recell.formats.digest import Buffer

MIN_MAPPED_SIZE = 4 * 1024 * 1024
MIN_UNINITIALIZED_SIZE = 32 * 1024

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_create_bytearray: Callable[[None, int], bytearray] = ctypes.PYFUNCTYPE(
    ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t
)(("PyByteArray_FromStringAndSize", ctypes.pythonapi))


def allocate_buffer(size: int) -> Buffer:
    """Return a writable buffer. A large one uses huge pages where the system has them."""
    if size < MIN_MAPPED_SIZE:
        return bytearray(size)
    mapping = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(mapping)


def allocate_uninitialized(size: int) -> bytearray:
    """Return a bytearray of arbitrary bytes, which the caller overwrites. Zero-filling holds the GIL."""
    return _create_bytearray(None, size) if size >= MIN_UNINITIALIZED_SIZE else bytearray(size)


def retain_freed_buffers() -> None:
    """Make glibc reuse freed message buffers, by fixing its adaptive thresholds at their maximum."""
    if sys.platform == "linux" and (set_option := getattr(ctypes.CDLL(None), "mallopt", None)):
        set_option(_M_MMAP_THRESHOLD, 32 * 1024 * 1024)
        set_option(_M_TRIM_THRESHOLD, 64 * 1024 * 1024)
