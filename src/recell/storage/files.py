"""The pack files of one data directory."""

import contextlib
import ctypes
import fcntl
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

from recell.formats.digest import Buffer
from recell.formats.errors import InvalidInputError
from recell.formats.memory import allocate_uninitialized
from recell.formats.system_calls import read_page_cache
from recell.storage.durability import (
    create_directory,
    is_disk_full,
    resize_file,
    sync_directory,
    write_file_durably,
)
from recell.storage.lock_files import is_machine_local, open_lock_file
from recell.storage.pack_writer import PackWriter

# Reads of this size bypass the page cache, which costs more to fill (journal/bulk-transfers.md).
MIN_DIRECT_READ_SIZE = 256 * 1024
# An extent that is read again within about this many direct reads does enter the page cache.
MAX_RECENT_READ_COUNT = 1024

_ALIGNMENT = 4096


class PackFiles(Protocol):
    """Numbered files. Methods may be called from any thread, but only one `write` at a time."""

    def list_packs(self) -> dict[int, int]:
        """Return the size of each pack by number."""

    def write(self, pack: int, offset: int, buffers: Sequence[Buffer]) -> None:
        """Write `buffers` durably, creating the pack if necessary."""

    def read(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        """Read each (offset, size). Absent bytes give a short result, and unreadable ones raise OSError."""

    def read_cached(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        """Like `read`, but the results are short from the first that would have to wait for the disk."""

    def truncate(self, pack: int, size: int) -> None:
        """Cut the pack to `size` bytes and make those durable."""

    def remove(self, pack: int) -> None: ...

    def read_slot(self, index: int) -> bytes:
        """Return the content of a slot of the DurableRegister, which is empty until it is written."""

    def write_slot(self, index: int, data: bytes) -> None:
        """Overwrite the start of a slot durably. This may run concurrently with `write`."""

    def get_free_bytes(self) -> int: ...

    def get_used_bytes(self) -> int:
        """Return the total size of the packs, without I/O."""


class PackDirectory:
    """PackFiles on a local file system, locked against a second process."""

    def __init__(self, directory: Path) -> None:
        create_directory(directory)
        self._directory = directory
        self._writer = PackWriter()
        self._slot_writers: dict[int, PackWriter] = {}
        self._recent_reads: set[tuple[int, int]] = set()
        self._descriptor = open_lock_file(directory.with_suffix(".lock"))
        if is_machine_local(self._descriptor, directory.with_suffix(".lock")):
            self.close()
            raise InvalidInputError(
                f"The file system of {directory} has no locks, so nothing would stop a second store node "
                "from overwriting its data; use a local data_dir, or mount Lustre with the flock option"
            )
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise InvalidInputError(f"{directory} is in use by another store node") from None
        self._pack_sizes = self.list_packs()
        # Only this file reveals the absence of the log's end, to which no later group refers.
        self._newest_path = directory.with_suffix(".newest")
        self._newest_pack = self._read_newest_pack()
        if self._newest_pack > max(self._pack_sizes, default=0):
            self.close()
            raise InvalidInputError(
                f"{self._get_path(self._newest_pack)} is missing. Put it back, or delete "
                f"{self._newest_path} to give up the writes that it holds"
            )

    def close(self) -> None:
        for writer in [self._writer, *self._slot_writers.values()]:
            writer.close()
        os.close(self._descriptor)

    def list_packs(self) -> dict[int, int]:
        sizes = {}
        with contextlib.suppress(FileNotFoundError), os.scandir(self._directory) as entries:
            for entry in entries:
                if (name := entry.name).endswith(".pack") and name[0].isdigit():
                    with contextlib.suppress(FileNotFoundError):
                        sizes[int(name.removesuffix(".pack"))] = entry.stat().st_size
        return sizes

    def write(self, pack: int, offset: int, buffers: Sequence[Buffer]) -> None:
        self._writer.write(self._get_path(pack), offset, buffers)
        self._pack_sizes[pack] = offset + sum(map(len, buffers))
        if pack > self._newest_pack:
            try:
                write_file_durably(self._newest_path, [b"%d\n" % pack] * 2, 0o600)
            except OSError as error:
                if not is_disk_full(error):
                    raise
            self._newest_pack = pack

    def read(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        if all(
            size >= MIN_DIRECT_READ_SIZE and (pack, offset) not in self._recent_reads
            for offset, size in extents
        ):
            if len(self._recent_reads) >= MAX_RECENT_READ_COUNT:
                self._recent_reads.clear()
            self._recent_reads.update([(pack, offset) for offset, _ in extents])
            # Some systems have no direct reads. The buffered read also handles every other error.
            with contextlib.suppress(AttributeError, OSError):
                results = self._read_directly(pack, extents)
                if sum(map(len, results)) == sum(size for _, size in extents):
                    return results
        return self._read_extents(pack, extents, is_cached_only=False)

    def read_cached(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        return self._read_extents(pack, extents, is_cached_only=True)

    def truncate(self, pack: int, size: int) -> None:
        resize_file(self._get_path(pack), size)
        self._pack_sizes[pack] = size
        os.fsync(self._descriptor)

    def remove(self, pack: int) -> None:
        if pack >= self._newest_pack:
            self._newest_path.unlink(missing_ok=True)
            sync_directory(self._newest_path.parent)
            self._newest_pack = 0
        # Truncation frees the space even if the writer still has the file open.
        os.truncate(self._get_path(pack), 0)
        os.unlink(self._get_path(pack))
        self._pack_sizes.pop(pack, None)
        os.fsync(self._descriptor)

    def read_slot(self, index: int) -> bytes:
        try:
            return self._get_slot_path(index).read_bytes()
        except FileNotFoundError:
            return b""

    def write_slot(self, index: int, data: bytes) -> None:
        if index not in self._slot_writers:
            self._slot_writers[index] = PackWriter(_ALIGNMENT)
        self._slot_writers[index].write(str(self._get_slot_path(index)), 0, [data])

    def get_free_bytes(self) -> int:
        status = os.fstatvfs(self._descriptor)
        return status.f_bavail * status.f_frsize

    def get_used_bytes(self) -> int:
        return sum(self._pack_sizes.copy().values())  # Another thread may add a pack.

    def _read_newest_pack(self) -> int:
        """Return 0 if the file is absent or damaged. It has the number twice."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            (number,) = set(self._newest_path.read_bytes().split())
            return int(number)
        return 0

    def _read_directly(self, pack: int, extents: Sequence[tuple[int, int]]) -> list[Buffer]:
        """Read with O_DIRECT, which needs aligned offsets, sizes and buffers."""
        results: list[Buffer] = []
        with open(os.open(self._get_path(pack), os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
            for offset, size in extents:
                start = offset % _ALIGNMENT
                buffer = _allocate_aligned(start + size)
                read_size = os.preadv(file.fileno(), [buffer], offset - start)
                results.append(buffer[start:read_size][:size])
        return results

    def _read_extents(
        self, pack: int, extents: Sequence[tuple[int, int]], is_cached_only: bool
    ) -> list[Buffer]:
        results: list[Buffer] = [b""] * len(extents)
        try:
            descriptor = os.open(self._get_path(pack), os.O_RDONLY)
        except FileNotFoundError:
            self._directory.stat()  # The packs of a moved or unmounted directory are unreadable, not absent.
            return results
        with open(descriptor, "rb", buffering=0):
            for index, (offset, size) in enumerate(extents):
                buffer = memoryview(allocate_uninitialized(size))
                if is_cached_only:
                    with contextlib.suppress(OSError):
                        results[index] = buffer[: read_page_cache(descriptor, buffer, offset)]
                else:
                    results[index] = buffer[: read_fully(descriptor, buffer, offset)]
                if is_cached_only and len(results[index]) < size:
                    break  # Each further attempt could start a readahead, which takes milliseconds.
        return results

    def _get_slot_path(self, index: int) -> Path:
        return self._directory.with_name(f"register.{index}")

    def _get_path(self, pack: int) -> str:
        return f"{self._directory}/{pack:08d}.pack"


def read_fully(descriptor: int, buffer: memoryview, offset: int) -> int:
    """Fill `buffer` unless the file ends. A read that reaches a bad sector is short; the next fails."""
    size = 0
    while size < len(buffer) and (read_size := os.preadv(descriptor, [buffer[size:]], offset + size)):
        size += read_size
    return size


def _allocate_aligned(min_size: int) -> memoryview:
    size = min_size + -min_size % _ALIGNMENT
    buffer = allocate_uninitialized(size + _ALIGNMENT)
    start = -ctypes.addressof(ctypes.c_char.from_buffer(buffer)) % _ALIGNMENT
    return memoryview(buffer)[start : start + size]
