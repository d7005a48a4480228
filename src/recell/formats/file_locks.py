"""Reading a user's file without releasing the user's locks on it.

Closing any descriptor of a file releases all POSIX record locks of the process on that file, such as those of
a SQLite connection. So a descriptor of a locked file is retained, and reused, until the file has no lock.
A connection on another thread can take a lock at any moment, so an open database always counts as locked.
So does a file for which Python code has called `announce_lock`.
"""

import contextlib
import errno
import fcntl
import os
import posix
import shutil
import struct
import threading
import time
from collections.abc import Iterator
from typing import BinaryIO

from recell.formats.untraced_files import UNTRACED_DESCRIPTOR

LOCK_STRUCT = struct.Struct("hhqqi4x")  # struct flock
_SQLITE_HEADER = b"SQLite format 3\0"

# The status of each retained descriptor. A thread owns a descriptor once it has popped it.
_retained_statuses: dict[int, os.stat_result] = {}
os.register_at_fork(after_in_child=_retained_statuses.clear)  # A child would share their offsets.
# The device and inode numbers of the announced files.
_lockable_files: set[tuple[int, int]] = set()
# A token and the thread id of each release in progress, which may have missed an announcement.
_releases: set[tuple[object, int]] = set()
os.register_at_fork(after_in_child=_releases.clear)


class DescriptorReader:
    """Reads through `descriptor`, and keeps the file's header to save a request on a shared file system."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.header: bytes | None = None

    def read_range(self, offset: int, size: int) -> bytes:
        """Return `size` bytes at `offset`, or raise EOFError."""
        data = b""
        while len(data) < size:
            if not (block := os.pread(self.descriptor, size - len(data), offset + len(data))):
                raise EOFError
            data += block
        if offset == 0:
            self.header = data[: len(_SQLITE_HEADER)]
        return data


@contextlib.contextmanager
def open_descriptor(path: str, is_untraced: bool = False) -> Iterator[DescriptorReader]:
    """Yield a reader with a read-only descriptor at offset 0. If `is_untraced`, `path` must be absolute."""
    dir_fd = UNTRACED_DESCRIPTOR if is_untraced else None
    if (descriptor := _take_retained_descriptor(path, dir_fd)) is None:
        descriptor = posix.open(path, os.O_RDONLY | os.O_NONBLOCK, dir_fd=dir_fd)
    reader = DescriptorReader(descriptor)
    try:
        yield reader
    finally:
        _release_descriptor(descriptor, reader.header)


@contextlib.contextmanager
def open_preserving_locks(path: str) -> Iterator[BinaryIO]:
    """As `open(path, "rb")`, for a regular file."""
    with open_descriptor(path) as reader, open(reader.descriptor, "rb", closefd=False) as file:
        yield file


def copy_file(source: str, destination: str) -> str:
    """As `shutil.copy2`, but this process keeps its POSIX locks on `source`."""
    with open_preserving_locks(source) as source_file, open(destination, "wb") as destination_file:
        shutil.copyfileobj(source_file, destination_file)
    shutil.copystat(source, destination)
    return destination


def announce_lock(descriptor: int) -> None:
    """Return once no reader can release a lock that this thread then takes through `descriptor`."""
    with contextlib.suppress(OSError):
        status = os.fstat(descriptor)
        _lockable_files.add((status.st_dev, status.st_ino))
    releases = {item for item in _releases.copy() if item[1] != threading.get_ident()}
    while not releases.isdisjoint(_releases):
        time.sleep(1e-4)


def _take_retained_descriptor(path: str, dir_fd: int | None) -> int | None:
    """Return a retained descriptor of `path`, if any, and close those whose files have no lock."""
    if not _retained_statuses:
        return None
    status, result = posix.stat(path, dir_fd=dir_fd), None
    for descriptor in list(_retained_statuses):
        retained_status = _retained_statuses.pop(descriptor, None)
        if retained_status is None or not _refers_to_file(descriptor, retained_status):
            continue
        if result is None and os.path.samestat(status, retained_status):
            os.lseek(result := descriptor, 0, os.SEEK_SET)
        else:
            _release_descriptor(descriptor)
    return result


def _release_descriptor(descriptor: int, header: bytes | None = None) -> None:
    release = object(), threading.get_ident()
    try:
        _releases.add(release)
        if _may_hold_lock(descriptor, header):
            _retained_statuses[descriptor] = os.fstat(descriptor)
        else:
            os.close(descriptor)
    finally:
        _releases.discard(release)


def _may_hold_lock(descriptor: int, header: bytes | None) -> bool:
    with contextlib.suppress(OSError):
        if _is_announced(descriptor) or _may_be_locked(descriptor) or _is_sqlite_database(descriptor, header):
            status = os.fstat(descriptor)
            others = set(map(int, os.listdir("/dev/fd"))) - {descriptor, *_retained_statuses.copy()}
            return any(_refers_to_file(item, status) for item in others)
    return False


def _is_announced(descriptor: int) -> bool:
    return (
        bool(_lockable_files) and ((status := os.fstat(descriptor)).st_dev, status.st_ino) in _lockable_files
    )


def _is_sqlite_database(descriptor: int, header: bytes | None) -> bool:
    return (os.pread(descriptor, len(_SQLITE_HEADER), 0) if header is None else header) == _SQLITE_HEADER


def _may_be_locked(descriptor: int) -> bool:
    """F_OFD_GETLK also reports this process's POSIX locks, but only the first lock of any owner."""
    request = LOCK_STRUCT.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    try:
        reply = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, request)
    except AttributeError:
        return True
    except OSError as error:  # Any other error says that the file system has no locks.
        return error.errno == errno.EINVAL
    return bool(LOCK_STRUCT.unpack(reply)[0] != fcntl.F_UNLCK)


def _refers_to_file(descriptor: int, status: os.stat_result) -> bool:
    with contextlib.suppress(OSError):
        return os.path.samestat(os.fstat(descriptor), status)
    return False
