"""Locks on the names of temporary directories, which end with their process.

A name is locked by a shared open file description lock on one byte of its parent directory, so all names in
one parent take one descriptor. Two runs that lock a name simultaneously both find another holder.
Locks are used only on a local disk: NFS keeps those of a directory on the client, and Lustre may have none.
"""

import contextlib
import fcntl
import os

from recell.formats.digest import hash_parts
from recell.formats.file_locks import LOCK_STRUCT
from recell.tracing.files.mounts import find_device_mount

# `select` accepts only lower descriptors, so those are left to the notebook if RLIMIT_NOFILE allows it.
_FD_SETSIZE = 1024

_descriptors_by_inode: dict[tuple[int, int], int] = {}


def lock_name(path: str) -> None:
    _request_lock(path, "F_OFD_SETLK", fcntl.F_RDLCK)


def unlock_name(path: str) -> None:
    _request_lock(path, "F_OFD_SETLK", fcntl.F_UNLCK)


def may_have_other_holder(path: str) -> bool:
    return _request_lock(path, "F_OFD_GETLK", fcntl.F_WRLCK) != fcntl.F_UNLCK


def _request_lock(path: str, command_name: str, lock_type: int) -> int | None:
    """Return the resulting lock type, or None if the parent of `path` cannot be locked."""
    parent, name = os.path.split(os.path.normpath(path))
    if not hasattr(fcntl, command_name) or (descriptor := _open_directory(parent)) is None:
        return None
    offset = int.from_bytes(hash_parts(os.fsencode(name))[:7])
    request = LOCK_STRUCT.pack(lock_type, os.SEEK_SET, offset, 1, 0)
    return int(LOCK_STRUCT.unpack(fcntl.fcntl(descriptor, getattr(fcntl, command_name), request))[0])


def _open_directory(path: str) -> int | None:
    status = os.stat(path)
    if not (find_device_mount(status.st_dev).is_local and os.access(path, os.R_OK)):
        return None
    if (key := (status.st_dev, status.st_ino)) not in _descriptors_by_inode:
        descriptor = _descriptors_by_inode[key] = os.open(path, os.O_DIRECTORY)
        with contextlib.suppress(OSError):
            _descriptors_by_inode[key] = fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, _FD_SETSIZE)
            os.close(descriptor)
    return _descriptors_by_inode[key]
