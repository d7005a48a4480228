"""Reading a sorted run. Its Bloom filter and fences stay in memory, and its blocks in the page cache."""

import bisect
import contextlib
import functools
import mmap
import os
import random
import weakref
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

import msgspec

from recell.formats.digest import Buffer
from recell.formats.errors import CorruptDataError
from recell.formats.memory import allocate_buffer, allocate_uninitialized
from recell.formats.system_calls import read_page_cache
from recell.storage import row_directory, run_format
from recell.storage.files import read_fully
from recell.storage.index import MissingIndexFileError
from recell.storage.log import Changes
from recell.storage.run_format import WORD_SIZE, RunInfo

BLOCKS_PER_VERIFICATION = 1024
# A read of the mapped file is three times as fast as one of a block, but a page fault would block. So one
# random page is tested for every KEYS_PER_SAMPLE keys, and the mapping is used only after
# MIN_CACHED_SAMPLE_COUNT successive ones were in the page cache (journal/sorted-runs.md).
KEYS_PER_SAMPLE = 32
MIN_CACHED_SAMPLE_COUNT = 256
# Fewer keys would have too few samples.
MIN_MAPPED_KEY_COUNT = 32
MIN_SAMPLE_COUNT = 4

_LOAD_SIZE = 1 << 20
_generator = random.Random()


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
            raise MissingIndexFileError(f"Index file {self.path} is missing") from None
        # A thread may still be loading blocks when the index drops the run.
        weakref.finalize(self, os.close, self._descriptor)
        # Huge pages spare each probe of the filter a TLB miss.
        metadata = memoryview(allocate_buffer(info.size - info.metadata_offset))
        self._fill_buffer(metadata, info.metadata_offset)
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
        self._advise(0, 0, "POSIX_FADV_RANDOM")
        self._mapping = mmap.mmap(self._descriptor, info.metadata_offset, prot=mmap.PROT_READ)
        self._mapping.madvise(mmap.MADV_RANDOM)
        slots_offset = info.metadata_offset - WORD_SIZE * info.slot_count
        self._slots = memoryview(self._mapping)[slots_offset:].cast("Q")
        self._cached_sample_count = 0

    def find_block(self, key: bytes) -> int:
        """Return the index of the only block that can hold `key`."""
        block_index = bisect.bisect(self._prefixes, run_format.get_prefix(key)) - 1
        if block_index in self._long_fences:
            return bisect.bisect(range(block_index + 1), key, key=self.get_fence) - 1
        return block_index

    def get_fence(self, block_index: int) -> bytes:
        return self._long_fences.get(block_index) or run_format.get_first_key(self._prefixes[block_index])

    def find_mapped_rows(
        self, keys: Sequence[bytes], key_hashes: Sequence[int], indexes: list[int], values: list[bytes | None]
    ) -> list[int]:
        """Set those `indexes` of `values` that the mapped file yields, and return the others."""
        if len(indexes) < MIN_MAPPED_KEY_COUNT or not self.info.slot_count:
            return indexes
        sample_count = MIN_SAMPLE_COUNT + len(indexes) // KEYS_PER_SAMPLE
        if self._has_cached_reads and not self._sample_pages(sample_count):
            return indexes
        return row_directory.find_rows(
            self._mapping, self._slots, self._seed, keys, key_hashes, indexes, values
        )

    def mark_cached(self) -> None:
        """Record that the whole file was just written or read."""
        self._cached_sample_count = MIN_CACHED_SAMPLE_COUNT

    def find_block_rows(self, key: bytes, uncached: list[Extent] | None) -> Changes | None:
        """Return at least the row of `key` if it exists, or None if its block is appended to `uncached`."""
        block_index = self.find_block(key)
        offset = self._offsets[block_index]
        block = self._read_unless_uncached(offset, self._offsets[block_index + 1] - offset, uncached)
        if block is None:
            return None
        self._verify_block(block_index, block)
        return run_format.decode_block(block) if key in block else {}

    def read_rows(self, block_indexes: range, uncached: list[Extent] | None = None) -> Changes | None:
        """Return the rows of consecutive blocks in order, or None if they are appended to `uncached`."""
        if (blocks := self._read_blocks(block_indexes, uncached)) is None:
            return None
        rows: Changes = {}
        for block in blocks:
            rows.update(run_format.decode_block(block))
        return rows

    def verify_file(self) -> Iterator[Callable[[], object]]:
        """Yield the blocking calls that verify every block, and bring the file into the page cache."""
        for start in range(0, self.info.block_count, BLOCKS_PER_VERIFICATION):
            stop = min(start + BLOCKS_PER_VERIFICATION, self.info.block_count)
            yield functools.partial(self._verify_blocks, range(start, stop))
        for offset in range(self._offsets[-1], self.info.metadata_offset, _LOAD_SIZE):
            yield functools.partial(self.load_extent, offset, _LOAD_SIZE)
        self.mark_cached()

    def load_extent(self, offset: int, size: int) -> None:
        """Wait until the bytes are in the page cache. The repeated read reports any error."""
        with contextlib.suppress(OSError):
            os.pread(self._descriptor, size, offset)

    def drop_cached_pages(self) -> None:
        self._mapping.madvise(mmap.MADV_DONTNEED)
        self._advise(0, 0, "POSIX_FADV_DONTNEED")

    def remove(self) -> None:
        # Truncation frees the space on this thread, instead of on the one that closes the file last.
        with contextlib.suppress(FileNotFoundError):
            os.truncate(self.path, 0)
            self.path.unlink()

    def _sample_pages(self, sample_count: int) -> bool:
        """Return whether the mapped file seems to be in the page cache."""
        buffer = memoryview(bytearray(1))
        for _ in range(sample_count):
            if not self._read_cached(buffer, _generator.randrange(self.info.metadata_offset)):
                self._cached_sample_count = 0
                return False
        self._cached_sample_count += sample_count
        return self._cached_sample_count >= MIN_CACHED_SAMPLE_COUNT

    def _read_blocks(self, block_indexes: range, uncached: list[Extent] | None) -> list[memoryview] | None:
        offsets = self._offsets[block_indexes.start : block_indexes.stop + 1].tolist()
        start = offsets[0]
        if (data := self._read_unless_uncached(start, offsets[-1] - start, uncached)) is None:
            return None
        view = memoryview(data)
        blocks = [view[offsets[index] - start : end - start] for index, end in enumerate(offsets[1:])]
        for block_index, block in zip(block_indexes, blocks, strict=True):
            self._verify_block(block_index, block)
        return blocks

    def _verify_blocks(self, block_indexes: range) -> None:
        self._read_blocks(block_indexes, None)

    def _verify_block(self, block_index: int, block: Buffer) -> None:
        if not run_format.is_block_intact(self._seed, block_index, block):
            raise CorruptDataError(f"Block {block_index} of index file {self.path} is damaged or outdated")

    def _read_unless_uncached(
        self, offset: int, size: int, uncached: list[Extent] | None
    ) -> bytearray | None:
        if uncached is None or not self._has_cached_reads:
            return self._read(offset, size)
        if self._read_cached(memoryview(data := allocate_uninitialized(size)), offset) == size:
            return data
        self._advise(offset, size, "POSIX_FADV_WILLNEED")  # The disk then reads all extents in parallel.
        uncached.append(Extent(self, offset, size))
        return None

    def _read(self, offset: int, size: int) -> bytearray:
        self._fill_buffer(memoryview(data := allocate_uninitialized(size)), offset)
        return data

    def _fill_buffer(self, buffer: memoryview, offset: int) -> None:
        if read_fully(self._descriptor, buffer, offset) < len(buffer):
            raise CorruptDataError(f"Index file {self.path} is truncated")

    def _read_cached(self, buffer: memoryview, offset: int) -> int:
        try:
            return read_page_cache(self._descriptor, buffer, offset)
        except OSError:
            return 0

    def _advise(self, offset: int, size: int, advice_name: str) -> None:
        if hasattr(os, advice_name):
            os.posix_fadvise(self._descriptor, offset, size, getattr(os, advice_name))
