"""Lets the cells of one machine see that another one has the same path open for writing.

A cell holds a shared lock on one byte of the file's directory, at an offset derived from the file's name. The
directory exists before the file does, and no program locks its byte ranges, so these locks block nobody.
"""

import contextlib
import fcntl
import os
import posix

from recell.formats.digest import hash_parts
from recell.formats.file_locks import LOCK_STRUCT

# Opening a directory can take a network round trip, so this many without a lock stay open.
MAX_DIRECTORY_COUNT = 64


class WriterLocks:
    """The locks of one cell. A file system without locks on directories shows no other writer."""

    def __init__(self) -> None:
        self._descriptors: dict[str, int] = {}
        self._locked_names: dict[str, set[str]] = {}
        self._unlocked_directories: dict[str, None] = {}  # The least recently used first.

    def has_locks(self, directory: str) -> bool:
        return bool(self._locked_names.get(directory))

    def acquire_lock(self, path: str) -> None:
        """Raises OSError if the directory of `path` cannot be opened."""
        directory, name = os.path.split(path)
        if directory not in self._descriptors:
            while len(self._unlocked_directories) >= MAX_DIRECTORY_COUNT:
                self.close_directory(next(iter(self._unlocked_directories)))
            self._descriptors[directory] = posix.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        self._unlocked_directories.pop(directory, None)
        self._locked_names.setdefault(directory, set()).add(name)
        self._send_request(path, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)

    def release_lock(self, path: str) -> None:
        self._send_request(path, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
        directory, name = os.path.split(path)
        if (names := self._locked_names.get(directory)) is not None:
            names.discard(name)
            if not names:
                self._unlocked_directories[directory] = None

    def has_other_writer(self, path: str) -> bool:
        return self._send_request(path, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) != fcntl.F_UNLCK

    def close_directory(self, directory: str) -> None:
        self._locked_names.pop(directory, None)
        self._unlocked_directories.pop(directory, None)
        if (descriptor := self._descriptors.pop(directory, None)) is not None:
            with contextlib.suppress(OSError):  # A forked child would keep the locks after the `close`.
                fcntl.fcntl(
                    descriptor, fcntl.F_OFD_SETLK, LOCK_STRUCT.pack(fcntl.F_UNLCK, os.SEEK_SET, 0, 0, 0)
                )
            with contextlib.suppress(OSError):
                posix.close(descriptor)

    def close(self) -> None:
        for directory in list(self._descriptors):
            self.close_directory(directory)

    def _send_request(self, path: str, command: int, lock_type: int) -> int:
        """Return the lock type of the reply, or F_UNLCK if there is none."""
        directory, name = os.path.split(path)
        if (descriptor := self._descriptors.get(directory)) is not None:
            offset = int.from_bytes(hash_parts(os.fsencode(name))[:7])
            request = LOCK_STRUCT.pack(lock_type, os.SEEK_SET, offset, 1, 0)
            with contextlib.suppress(OSError):
                return int(LOCK_STRUCT.unpack(fcntl.fcntl(descriptor, command, request))[0])
        return fcntl.F_UNLCK
