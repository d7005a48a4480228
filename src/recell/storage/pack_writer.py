"""Durable writes to one pack at a time (journal/storage-log.md)."""

import contextlib
import errno
import fcntl
import os
import sys
from collections.abc import Iterator, Sequence

from recell.formats.digest import Buffer
from recell.formats.memory import allocate_buffer
from recell.storage.durability import sync_directory, sync_file

# Writes of this size bypass the page cache. Smaller ones are results that are usually read soon.
MIN_DIRECT_WRITE_SIZE = 2 * 1024 * 1024
STAGING_SIZE = 16 * 1024 * 1024

_DIRECT_FLAG = getattr(os, "O_DIRECT", 0)


class PackWriter:
    """Each system call waits for the GIL afterwards, so the file stays open and syncs as it is written."""

    def __init__(self, staging_size: int = STAGING_SIZE) -> None:
        self._path: str | None = None
        self._descriptor = -1
        self._is_direct = False
        # Aligned to pages, as direct writes require.
        self._staging = memoryview(allocate_buffer(staging_size))

    def write(self, path: str, offset: int, buffers: Sequence[Buffer]) -> None:
        """Write `buffers` durably at `offset`, creating the file if necessary."""
        is_new_file = path != self._path
        if is_new_file:
            self.close()
            self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        self._set_direct(is_large := sum(map(len, buffers)) >= MIN_DIRECT_WRITE_SIZE)
        for data in self._stage_buffers(buffers):
            self._write_data(data, offset)
            offset += len(data)
        # On some older kernels, ext4 does not sync the file size of a direct O_DSYNC append.
        if is_large or sys.platform != "linux":
            sync_file(self._descriptor)
        if is_new_file:
            sync_directory(os.path.dirname(path))
            self._path = path  # Only now, so that the retry of a failed write syncs the directory too.
        if os.fstat(self._descriptor).st_nlink == 0:
            # Something deleted the open pack, so the write is not durable.
            self.close()
            self.write(path, offset, buffers)

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
        self._path, self._descriptor, self._is_direct = None, -1, False

    def _stage_buffers(self, buffers: Sequence[Buffer]) -> Iterator[memoryview]:
        """Yield the concatenation of `buffers` in parts, each of which overwrites its predecessor."""
        staging, size = self._staging, 0
        for buffer in buffers:
            while size + len(buffer) > len(staging):
                staging[size:] = buffer[: len(staging) - size]
                yield staging
                buffer, size = memoryview(buffer)[len(staging) - size :], 0
            staging[size : size + len(buffer)] = buffer
            size += len(buffer)
        yield staging[:size]

    def _write_data(self, data: memoryview, offset: int) -> None:
        written_size = 0
        while written_size < len(data):
            try:
                written_size += os.pwrite(self._descriptor, data[written_size:], offset + written_size)
            except OSError as error:
                if error.errno != errno.EINVAL or not self._is_direct:
                    raise
                self._set_direct(False)  # The device needs a larger alignment.

    def _set_direct(self, is_direct: bool) -> None:
        if is_direct != self._is_direct:
            self._is_direct = is_direct
            with contextlib.suppress(OSError):  # Some file systems have no direct writes.
                fcntl.fcntl(self._descriptor, fcntl.F_SETFL, os.O_DSYNC | (_DIRECT_FLAG if is_direct else 0))
