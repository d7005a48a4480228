"""A `stat` for callers whose probes are never inputs. It makes no round trip to the supervisor."""

import ctypes
import os
import posix
import struct
from typing import NamedTuple

from recell.tracing.seccomp.syscalls import AT_EMPTY_PATH, AT_FDCWD

_STATX_BASIC_STATS = 0x7FF
_STATX = struct.Struct("<28xH2xQQ64xqI12xQ")  # mode, inode, size, mtime seconds and nanoseconds, device
_StatxBuffer = ctypes.c_char * 256
_statx = getattr(ctypes.CDLL(None, use_errno=True), "statx", None)


class UntracedStatus(NamedTuple):
    st_mode: int
    st_ino: int
    st_size: int
    st_mtime: float
    st_dev: int


def get_untraced_status(path: str) -> UntracedStatus | os.stat_result:
    """Return the status of `path`, or of the working directory if it is "". Raises OSError."""
    buffer = _StatxBuffer()
    # The filter passes a call with AT_EMPTY_PATH, and the kernel ignores that flag if there is a path.
    if _statx is None or _statx(AT_FDCWD, os.fsencode(path), AT_EMPTY_PATH, _STATX_BASIC_STATS, buffer):
        if _statx and isinstance(
            error := OSError(ctypes.get_errno(), "statx failed", path), FileNotFoundError
        ):
            raise error
        return posix.stat(path or ".")
    mode, inode, size, seconds, nanoseconds, device = _STATX.unpack_from(buffer)
    return UntracedStatus(mode, inode, size, seconds + nanoseconds * 1e-9, device)
