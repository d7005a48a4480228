"""Reading a user's file without releasing the user's locks on it.

Closing any descriptor of a file releases all POSIX record locks of the process on that file, such as those of
a SQLite connection. Another thread can take a lock at any moment, so a process with several threads reads on
an isolated thread. Any other process retains the descriptor of a locked file, and reuses it, until the file
has no lock.
"""

import contextlib
import errno
import fcntl
import io
import os
import posix
import shutil
import struct
from collections.abc import Iterator
from typing import Any, BinaryIO

from recell.formats.isolated_threads import (
    IsolatedThread,
    acquire_isolated_thread,
    has_other_threads,
    is_isolated_thread,
)
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR

LOCK_STRUCT = struct.Struct("hhqqi4x")  # struct flock
_READ_FLAGS = os.O_RDONLY | os.O_NONBLOCK
_COPY_BLOCK_SIZE, _SMALL_FILE_SIZE = 1 << 20, 1 << 16

# The status of each retained descriptor. A thread owns a descriptor once it has popped it.
_retained_statuses: dict[int, os.stat_result] = {}
os.register_at_fork(after_in_child=_retained_statuses.clear)  # A child would share their offsets.
_may_take_locks = True


def declare_no_record_locks() -> None:
    """Call this in a process that holds none. On a shared file system, testing for one is a request."""
    global _may_take_locks
    _may_take_locks = False


class _IsolatedFile(io.RawIOBase):
    """Reads through `descriptor`, which is valid only on `thread`."""

    def __init__(self, thread: IsolatedThread, descriptor: int) -> None:
        self._call_function, self._descriptor, self._offset = thread.call_function, descriptor, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if whence == os.SEEK_END:
            offset = self._call_function(os.lseek, self._descriptor, offset, whence)
        self._offset = offset + (self._offset if whence == os.SEEK_CUR else 0)
        return self._offset

    def readinto(self, buffer: Any) -> int:
        # After an interrupt, the thread would write to `buffer` when its owner has freed it.
        data = self._call_function(os.pread, self._descriptor, len(buffer), self._offset)
        buffer[: len(data)] = data
        self._offset += len(data)
        return len(data)

    def readall(self) -> bytes:
        data = self._call_function(_read_to_end, self._descriptor, self._offset)
        self._offset += len(data)
        return data


@contextlib.contextmanager
def open_descriptor(path: str, is_untraced: bool = False) -> Iterator[int]:
    """Yield a read-only descriptor at offset 0. If `is_untraced`, `path` must be absolute.

    Call it through `call_isolated`.
    """
    dir_fd, is_isolated = UNTRACED_DESCRIPTOR if is_untraced else None, is_isolated_thread()
    if is_isolated or (descriptor := _take_retained_descriptor(path, dir_fd)) is None:
        descriptor = posix.open(path, _READ_FLAGS, dir_fd=dir_fd)
    try:
        yield descriptor
    finally:
        (posix.close if is_isolated else _release_descriptor)(descriptor)


@contextlib.contextmanager
def open_preserving_locks(path: str) -> Iterator[BinaryIO]:
    """As `open(path, "rb")`, for a regular file. The result may have no descriptor."""
    with contextlib.ExitStack() as stack:
        if thread := acquire_isolated_thread():
            stack.callback(thread.close)
            if isinstance(result := thread.call_function(_read_or_open_file, path), bytes):
                yield io.BytesIO(result)
            else:
                stack.callback(thread.call_function, posix.close, result)
                yield stack.enter_context(io.BufferedReader(_IsolatedFile(thread, result)))
        else:
            with open_descriptor(path) as descriptor, open(descriptor, "rb", closefd=False) as file:
                yield file


def copy_file(source: str, destination: str) -> str:
    """As `shutil.copy2`, but this process keeps its POSIX locks on `source`."""
    with open_preserving_locks(source) as source_file, open(destination, "wb") as destination_file:
        shutil.copyfileobj(source_file, destination_file, _COPY_BLOCK_SIZE)
    shutil.copystat(source, destination)
    return destination


def _read_or_open_file(path: str) -> bytes | int:
    """Return the content of a small file, which saves round trips, and a descriptor of any other."""
    with contextlib.ExitStack() as stack:
        stack.callback(posix.close, descriptor := posix.open(path, _READ_FLAGS))
        data = os.pread(descriptor, _SMALL_FILE_SIZE, 0)
        if len(data) < _SMALL_FILE_SIZE and not os.pread(descriptor, 1, len(data)):
            return data
        stack.pop_all()
        return descriptor


def _read_to_end(descriptor: int, offset: int) -> bytes:
    with io.FileIO(descriptor, closefd=False) as file:
        file.seek(offset)
        return file.readall()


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


def _release_descriptor(descriptor: int) -> None:
    if _may_take_locks and _may_hold_lock(descriptor):
        _retained_statuses[descriptor] = os.fstat(descriptor)
    else:
        os.close(descriptor)


def _may_hold_lock(descriptor: int) -> bool:
    with contextlib.suppress(OSError):
        if has_other_threads() or _may_be_locked(descriptor):
            status = os.fstat(descriptor)
            others = set(map(int, os.listdir("/dev/fd"))) - {descriptor, *_retained_statuses.copy()}
            return any(_refers_to_file(item, status) for item in others)
    return False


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
