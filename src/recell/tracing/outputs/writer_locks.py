"""Lets cells see that another one has the same path open for writing.

A cell holds a shared lock on one byte of the file's directory, at an offset derived from the file's name. The
directory exists before the file does, and no program locks its byte ranges, so these locks block nobody.

Such a lock is local to its machine. On a shared file system, a cell therefore also keeps a hidden symbolic
link beside the file. A second cell cannot create it, and removes it, which the first notices when it closes
the file. A killed cell's link costs the next writer of that file one volatile execution.
"""

import contextlib
import fcntl
import os
import posix

from recell.formats.digest import hash_parts
from recell.formats.file_locks import LOCK_STRUCT
from recell.tracing.files.mounts import find_device_mount
from recell.tracing.files.states import TEMPORARY_PREFIX

# Opening a directory can take a network round trip, so this many without a lock stay open.
MAX_DIRECTORY_COUNT = 64
_MARKER_TARGET = "open for writing"


class WriterLocks:
    """The locks of one cell. A file system without locks on directories shows no other writer.

    `remote_conflicts` are the paths on shared file systems that another cell had open at the same time.
    """

    def __init__(self) -> None:
        self.remote_conflicts: set[str] = set()
        self._marked_paths: set[str] = set()
        self._shared_directories: set[str] = set()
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
            if find_device_mount(os.fstat(self._descriptors[directory]).st_dev).is_shared:
                self._shared_directories.add(directory)
        if directory in self._shared_directories and path not in self._marked_paths:
            self._create_marker(path)
        self._unlocked_directories.pop(directory, None)
        self._locked_names.setdefault(directory, set()).add(name)
        self._send_request(path, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)

    def release_lock(self, path: str) -> None:
        self._send_request(path, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
        self._remove_marker(path)
        directory, name = os.path.split(path)
        if (names := self._locked_names.get(directory)) is not None:
            names.discard(name)
            if not names:
                self._unlocked_directories[directory] = None

    def has_other_writer(self, path: str) -> bool:
        return self._send_request(path, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) != fcntl.F_UNLCK

    def close_directory(self, directory: str) -> None:
        for name in self._locked_names.pop(directory, ()):
            self._remove_marker(os.path.join(directory, name))
        self._shared_directories.discard(directory)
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

    def _create_marker(self, path: str) -> None:
        """After a conflict, a new marker could pass for that of the cell whose own was removed."""
        with contextlib.suppress(OSError):  # The directory is read-only or full, or has no links.
            if path not in self.remote_conflicts:
                with contextlib.suppress(FileExistsError):
                    posix.symlink(_MARKER_TARGET, _get_marker_path(path))
                    self._marked_paths.add(path)
                    return
            self.remote_conflicts.add(path)
            posix.unlink(_get_marker_path(path))

    def _remove_marker(self, path: str) -> None:
        if path in self._marked_paths:
            self._marked_paths.remove(path)
            try:
                posix.unlink(_get_marker_path(path))
            except OSError:
                self.remote_conflicts.add(path)

    def _send_request(self, path: str, command: int, lock_type: int) -> int:
        """Return the lock type of the reply, or F_UNLCK if there is none."""
        directory, name = os.path.split(path)
        if (descriptor := self._descriptors.get(directory)) is not None:
            offset = int.from_bytes(hash_parts(os.fsencode(name))[:7])
            request = LOCK_STRUCT.pack(lock_type, os.SEEK_SET, offset, 1, 0)
            with contextlib.suppress(OSError):
                return int(LOCK_STRUCT.unpack(fcntl.fcntl(descriptor, command, request))[0])
        return fcntl.F_UNLCK


def _get_marker_path(path: str) -> str:
    directory, name = os.path.split(path)
    return os.path.join(directory, f"{TEMPORARY_PREFIX}writer-{hash_parts(os.fsencode(name))[:8].hex()}")
