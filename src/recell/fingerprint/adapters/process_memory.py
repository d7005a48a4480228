"""Restores an array in memory that forked processes share, if the saved array was in such memory."""

import ctypes
import mmap
import re
from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.formats.untraced_files import read_directly

# The mappings of unnamed files, which include anonymous ones. A named file is an input or an output.
_SHARED_MAPPING = re.compile(rb"^(\w+)-(\w+) rw.s .* \(deleted\)$", re.MULTILINE)


def is_process_shared(owner: object, array: Any, encoder: Encoder) -> bool:
    """Return whether `encoder` saves variables, and forked processes share `array`, a view of `owner`."""
    context = encoder.context
    if context.namespace is None or not issubclass(type(owner), mmap.mmap | ctypes.Array):
        return False
    if context.shared_mappings is None:
        bounds = _SHARED_MAPPING.findall(read_directly("/proc/self/maps"))
        context.shared_mappings = [range(int(start, 16), int(stop, 16)) for start, stop in bounds]
    address = array.__array_interface__["data"][0]
    return any(address in mapping for mapping in context.shared_mappings)


def copy_to_shared_mapping(buffer: Any) -> mmap.mmap:
    """Saved values refer to this function by name."""
    mapping = mmap.mmap(-1, memoryview(buffer).nbytes)
    mapping[:] = buffer
    return mapping
