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

# Descriptors are kept for the cell's duration, since opening a directory can take a network round trip.
MAX_DIRECTORY_COUNT = 64


class WriterLocks:
    """The locks of one cell. A directory that cannot be opened or locked shows no other writer."""

    def __init__(self) -> None:
        self._descriptors: dict[str, int] = {}

    def acquire_lock(self, path: str) -> None:
        directory = os.path.dirname(path)
        with contextlib.suppress(OSError):
            descriptor = self._descriptors.pop(directory, None)
            if descriptor is None:
                if len(self._descriptors) >= MAX_DIRECTORY_COUNT:
                    self.close_directory(next(iter(self._descriptors)))
                descriptor = posix.open(directory, os.O_RDONLY | os.O_DIRECTORY)
            self._descriptors[directory] = descriptor
        self._send_request(path, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)

    def release_lock(self, path: str) -> None:
        self._send_request(path, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)

    def has_other_writer(self, path: str) -> bool:
        return self._send_request(path, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) != fcntl.F_UNLCK

    def close_directory(self, directory: str) -> None:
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
