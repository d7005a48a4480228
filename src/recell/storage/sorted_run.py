"""Reading a sorted run. Its Bloom filter and fences stay in memory, and its blocks in the page cache."""

import bisect
import contextlib
import os
import threading
import weakref
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

import msgspec

from recell.formats.errors import CorruptDataError
from recell.formats.memory import allocate_uninitialized
from recell.formats.system_calls import RWF_NOWAIT, get_preadv2, read_page_cache
from recell.storage import run_format
from recell.storage.bloom_filter import Probe
from recell.storage.files import read_fully
from recell.storage.log import Changes
from recell.storage.run_format import CRC_RESIDUE, CRC_SIZE, WORD_SIZE, RunInfo

BLOCKS_PER_VERIFICATION = 1024

_MSGPACK_BIN8 = 0xC4
_BUFFER_STEP = 64


class _ReadBuffer(threading.local):
    """One block's bytes, and the arguments of `preadv` for each multiple of _BUFFER_STEP."""

    def __init__(self) -> None:
        self.data = bytearray(2 * run_format.BLOCK_SIZE)
        self.vectors = [
            [memoryview(self.data)[:size]] for size in range(_BUFFER_STEP, len(self.data), _BUFFER_STEP)
        ]


_read_buffer = _ReadBuffer()


class Extent(NamedTuple):
    run: "SortedRun"
    offset: int
    size: int


class SortedRun:
    """Reads raise CorruptDataError on damage, and OSError if the disk fails.

    A read that is given the list `uncached` does not wait for the disk. It appends what it lacks instead.
    """

    def __init__(self, directory: Path, info: RunInfo) -> None:
        self.info = info
        self.path = directory / run_format.get_file_name(info.run_id)
        self._seed = run_format.get_seed(info.run_id)
        try:
            self._descriptor = os.open(self.path, os.O_RDONLY)
        except FileNotFoundError:
            raise CorruptDataError(f"Index file {self.path} is missing") from None
        # A thread may still be loading blocks when the index drops the run.
        weakref.finalize(self, os.close, self._descriptor)
        metadata = self._read(info.metadata_offset, info.size - info.metadata_offset)
        if crc32(metadata, self._seed) != info.metadata_crc:
            raise CorruptDataError(f"The metadata of index file {self.path} does not match its CRC")
        words_size = WORD_SIZE * (info.filter_word_count + 2 * info.block_count + 1)
        words = metadata[:words_size].cast("Q")
        self.filter_words = words[: info.filter_word_count]
        self._prefixes = words[info.filter_word_count : -info.block_count - 1]
        self._offsets = words[-info.block_count - 1 :]
        self._long_fences = msgspec.msgpack.decode(metadata[words_size:], type=dict[int, bytes])
        # Some file systems cannot read from the page cache alone.
        self._has_cached_reads = self._read_cached(memoryview(bytearray(1)), info.size - 1) == 1
        self._advise(info.metadata_offset, 0, "POSIX_FADV_DONTNEED")
        self._advise(0, 0, "POSIX_FADV_RANDOM")

    def find_block(self, key: bytes) -> int:
        """Return the index of the only block that can hold `key`."""
        block_index = bisect.bisect(self._prefixes, run_format.get_prefix(key)) - 1
        if block_index in self._long_fences:
            return bisect.bisect(range(block_index + 1), key, key=self.get_fence) - 1
        return block_index

    def get_fence(self, block_index: int) -> bytes:
        return self._long_fences.get(block_index) or run_format.get_first_key(self._prefixes[block_index])

    def find_rows(
        self,
        keys: Sequence[bytes],
        probes: Sequence[Probe],
        indexes: Iterable[int],
        values: list[bytes | None],
        uncached: list[Extent] | None,
    ) -> list[int]:
        """Set those of the `indexes` of `values` that are None to this run's value for the key.

        This is the hot path, so it verifies only the row that it finds. Return the indexes for which that
        fails: false matches of the filter, tombstones, large or damaged rows, and uncached blocks.
        """
        prefixes, offsets, seed, descriptor = self._prefixes, self._offsets, self._seed, self._descriptor
        block, vectors, unresolved = _read_buffer.data, _read_buffer.vectors, []
        flags = RWF_NOWAIT if uncached is not None and self._has_cached_reads else 0
        preadv = get_preadv2() if flags else os.preadv
        search, from_bytes, find = bisect.bisect, int.from_bytes, block.index
        for index in indexes:
            if values[index] is not None:
                continue
            key = keys[index]
            block_number = search(prefixes, from_bytes(key[:WORD_SIZE]))
            offset = offsets[block_number - 1]
            try:
                size = preadv(
                    descriptor, vectors[(offsets[block_number] - offset) // _BUFFER_STEP], offset, flags
                )
                start = find(key, 0, size) + len(key) + 2
                if block[start - 2] == _MSGPACK_BIN8:
                    value = bytes(block[start : start + block[start - 1]])
                else:
                    value = bytes(block[start + 1 : start + 1 + (block[start - 1] << 8 | block[start])])
                if crc32(value, probes[index][1] ^ seed) == CRC_RESIDUE and len(value) >= CRC_SIZE:
                    values[index] = value[:-CRC_SIZE]
                    continue
            except (LookupError, OSError, ValueError):
                pass
            unresolved.append(index)
        return unresolved

    def read_rows(self, block_indexes: range, uncached: list[Extent] | None = None) -> Changes | None:
        """Return the rows of consecutive blocks in order, or None if they are appended to `uncached`."""
        if (blocks := self._read_blocks(block_indexes, uncached)) is None:
            return None
        rows: Changes = {}
        for block in blocks:
            rows.update(run_format.decode_block(block))
        return rows

    def verify_blocks(self, block_indexes: range) -> None:
        """Verify consecutive blocks, or those of them that exist."""
        for start in range(block_indexes.start, block_indexes.stop, BLOCKS_PER_VERIFICATION):
            stop = min(start + BLOCKS_PER_VERIFICATION, block_indexes.stop, self.info.block_count)
            if start < stop:
                self._read_blocks(range(start, stop), None)

    def load_extent(self, offset: int, size: int) -> None:
        """Wait until the bytes are in the page cache. The repeated read reports any error."""
        with contextlib.suppress(OSError):
            os.pread(self._descriptor, size, offset)

    def drop_cached_pages(self) -> None:
        self._advise(0, 0, "POSIX_FADV_DONTNEED")

    def remove(self) -> None:
        # Truncation frees the space on this thread, instead of on the one that closes the file last.
        with contextlib.suppress(FileNotFoundError):
            os.truncate(self.path, 0)
            self.path.unlink()

    def _read_blocks(self, block_indexes: range, uncached: list[Extent] | None) -> list[memoryview] | None:
        offsets = self._offsets[block_indexes.start : block_indexes.stop + 1].tolist()
        start, size = offsets[0], offsets[-1] - offsets[0]
        if uncached is None or not self._has_cached_reads:
            data = self._read(start, size)
        elif self._read_cached(data := memoryview(allocate_uninitialized(size)), start) < size:
            self._advise(start, size, "POSIX_FADV_WILLNEED")  # The disk then reads all extents in parallel.
            uncached.append(Extent(self, start, size))
            return None
        blocks = [data[offsets[index] - start : end - start] for index, end in enumerate(offsets[1:])]
        for block_index, block in zip(block_indexes, blocks, strict=True):
            if not run_format.is_block_intact(self._seed, block_index, block):
                raise CorruptDataError(
                    f"Block {block_index} of index file {self.path} is damaged or outdated"
                )
        return blocks

    def _read(self, offset: int, size: int) -> memoryview:
        buffer = memoryview(allocate_uninitialized(size))
        if read_fully(self._descriptor, buffer, offset) < size:
            raise CorruptDataError(f"Index file {self.path} is truncated")
        return buffer

    def _read_cached(self, buffer: memoryview, offset: int) -> int:
        try:
            return read_page_cache(self._descriptor, buffer, offset)
        except OSError:
            return 0

    def _advise(self, offset: int, size: int, advice_name: str) -> None:
        if hasattr(os, advice_name):
            os.posix_fadvise(self._descriptor, offset, size, getattr(os, advice_name))
