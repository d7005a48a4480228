"""Rejects a task's write to its copy of a writable memory map, which would never reach the file."""

import mmap
import os
import posix
from typing import Any

from recell.fingerprint.values import hash_value
from recell.formats.digest import Digest
from recell.formats.errors import RecellError
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR

# The pages of a larger copy are examined first, because each call would hash it twice.
MAX_COMPARED_SIZE = 64 * 2**20
# The last bytes of the entries of /proc/self/pagemap whose pages are absent (bits 62, 63) or a file's (61).
_UNWRITTEN_PAGE_FLAGS = bytes(flags for flags in range(256) if flags & 0x20 or not flags & 0xC0)

# In a task process, the copies of the running call, each with its initial digest.
_copies: list[tuple[Any, Digest]] | None = None
_has_call_returned = False


def reset_mapped_copies() -> None:
    global _copies, _has_call_returned
    _copies, _has_call_returned = [], False


def has_call_returned() -> bool:
    """Return whether a task's result is being serialized. It is a value, and no longer stands for a file."""
    return _has_call_returned


def restore_mapped_copy(array: Any) -> Any:
    """Saved values refer to this function by name."""
    if _copies is not None:
        _copies.append((view := array.view(), _hash_copy(view)))
    return array


def _hash_copy(array: Any) -> Digest:
    """Leave out the pages of a copy-on-write mapping if none is written. Other values may share its ends."""
    if array.nbytes > MAX_COMPARED_SIZE and array.flags.forc:
        data, size = array.ravel("K").view("u1"), mmap.PAGESIZE
        address = data.__array_interface__["data"][0]
        if _are_pages_unwritten(range(address // size + 1, (address + data.size) // size)):
            return hash_value((data[:size].tobytes(), data[-size:].tobytes()))
    return hash_value(array)


def _are_pages_unwritten(pages: range) -> bool:
    try:
        with open(posix.open("/proc/self/pagemap", os.O_RDONLY, dir_fd=UNTRACED_DESCRIPTOR), "rb", 0) as file:
            flags = posix.pread(file.fileno(), 8 * len(pages), 8 * pages.start)[7::8]
    except OSError:
        return False
    return len(flags) == len(pages) and not flags.translate(None, _UNWRITTEN_PAGE_FLAGS)


def check_mapped_copies() -> None:
    """Raise RecellError if the call that just ran has changed one of its copies."""
    global _has_call_returned
    _has_call_returned = True
    while _copies:
        array, digest = _copies.pop()
        if _hash_copy(array) != digest:
            raise RecellError(
                f"The task wrote to its copy of a numpy.memmap of shape {array.shape}, which does not change "
                "the file. Pass the path and open it in the task, or pass numpy.array(values) for a copy"
            )
