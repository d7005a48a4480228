"""The pack files of one data directory."""

import contextlib
import errno
import fcntl
import os
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

from recell.formats.digest import Buffer
from recell.formats.errors import InvalidInputError
from recell.storage.durability import create_directory, resize_file, sync_file

# Writes of this size bypass the page cache's retention (journal/storage-log.md).
MIN_UNCACHED_WRITE_SIZE = 4 * 1024 * 1024


class PackFiles(Protocol):
    """Numbered files. Methods may be called from any thread, but only one `write` at a time."""

    def list_packs(self) -> dict[int, int]:
        """Return the size of each pack by number."""

    def write(self, pack: int, offset: int, buffers: Sequence[Buffer]) -> None:
        """Write `buffers` durably, creating the pack if necessary."""

    def read(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        """Read each (offset, size). Bytes that are absent or unreadable give a short result."""

    def read_cached(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        """Like `read`, but a result is also short if it would have to wait for the disk."""

    def truncate(self, pack: int, size: int) -> None:
        """Cut the pack to `size` bytes and make those durable."""

    def remove(self, pack: int) -> None: ...

    def get_free_bytes(self) -> int: ...


class PackDirectory:
    """PackFiles on a local file system, locked against a second process."""

    def __init__(self, directory: Path) -> None:
        create_directory(directory)
        self._directory = directory
        self._writers: dict[int, int] = {}
        self._descriptor = os.open(directory, os.O_RDONLY)
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise InvalidInputError(f"{directory} is in use by another store node") from None

    def close(self) -> None:
        self._close_writer()
        os.close(self._descriptor)

    def list_packs(self) -> dict[int, int]:
        sizes = {}
        for path in self._directory.glob("[0-9]*.pack"):
            with contextlib.suppress(FileNotFoundError):
                sizes[int(path.stem)] = path.stat().st_size
        return sizes

    def write(self, pack: int, offset: int, buffers: Sequence[Buffer]) -> None:
        # Each system call waits for the GIL afterwards, so the file stays open and syncs as it is written.
        is_new_writer = pack not in self._writers
        if is_new_writer:
            self._close_writer()
            self._writers[pack] = os.open(self._get_path(pack), os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        descriptor = self._writers[pack]
        data = memoryview(b"".join(buffers))
        written_size = 0
        while written_size < len(data):
            written_size += os.pwrite(descriptor, data[written_size:], offset + written_size)
        if sys.platform != "linux":
            sync_file(descriptor)
        elif len(data) >= MIN_UNCACHED_WRITE_SIZE:
            os.posix_fadvise(descriptor, offset, len(data), os.POSIX_FADV_DONTNEED)
        if is_new_writer:
            os.fsync(self._descriptor)
        if os.fstat(descriptor).st_nlink == 0:
            # Something deleted the open pack, so the write is not durable.
            self._close_writer()
            self.write(pack, offset, buffers)

    def read(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        return self._read_extents(pack, extents, 0)

    def read_cached(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        if not hasattr(os, "RWF_NOWAIT"):
            return [b""] * len(extents)
        return self._read_extents(pack, extents, os.RWF_NOWAIT)

    def truncate(self, pack: int, size: int) -> None:
        resize_file(self._get_path(pack), size)
        os.fsync(self._descriptor)

    def remove(self, pack: int) -> None:
        # Truncation frees the space even if the writer still has the file open.
        os.truncate(self._get_path(pack), 0)
        os.unlink(self._get_path(pack))
        os.fsync(self._descriptor)

    def get_free_bytes(self) -> int:
        status = os.fstatvfs(self._descriptor)
        return status.f_bavail * status.f_frsize

    def _read_extents(self, pack: int, extents: Sequence[tuple[int, int]], flags: int) -> list[Buffer]:
        results: list[Buffer] = [b""] * len(extents)
        with contextlib.suppress(FileNotFoundError), open(self._get_path(pack), "rb", buffering=0) as file:
            for index, (offset, size) in enumerate(extents):
                buffer = memoryview(bytearray(size))
                try:
                    results[index] = buffer[: os.preadv(file.fileno(), [buffer], offset, flags)]
                except OSError as error:
                    if not flags and error.errno != errno.EIO:
                        raise
        return results

    def _close_writer(self) -> None:
        if self._writers:
            os.close(self._writers.popitem()[1])

    def _get_path(self, pack: int) -> str:
        return f"{self._directory}/{pack:08d}.pack"
