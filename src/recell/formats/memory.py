"""Allocation of transfer buffers. Page faults cost more than the copies (journal/client-speed.md)."""

import contextlib
import ctypes
import mmap
import sys

from recell.formats.digest import Buffer

MIN_MAPPED_SIZE = 4 * 1024 * 1024

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3


def allocate_buffer(size: int) -> Buffer:
    """Return a writable buffer. A large one uses huge pages where the system has them."""
    if size < MIN_MAPPED_SIZE:
        return bytearray(size)
    mapping = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(mapping)


def retain_freed_buffers() -> None:
    """Make glibc reuse freed message buffers, by fixing its adaptive thresholds at their maximum."""
    if sys.platform == "linux" and (set_option := getattr(ctypes.CDLL(None), "mallopt", None)):
        set_option(_M_MMAP_THRESHOLD, 32 * 1024 * 1024)
        set_option(_M_TRIM_THRESHOLD, 64 * 1024 * 1024)
