"""Writing a sorted run."""

import array
import bisect
import itertools
import operator
import os
from pathlib import Path
from zlib import crc32

import msgspec

from recell.formats.digest import Buffer
from recell.formats.memory import allocate_buffer
from recell.storage import bloom_filter, row_directory, run_format
from recell.storage.durability import sync_directory, sync_file
from recell.storage.index import SortedRows
from recell.storage.run_format import CRC_SIZE, WORD_SIZE, RunInfo

_KEY_HEADER_SIZE = 2


class RunWriter:
    """`add_rows` only computes. `write_blocks` and `finish` block on the disk."""

    def __init__(self, directory: Path, expected_row_count: int) -> None:
        self.run_id = int.from_bytes(os.urandom(8))
        self.path = directory / run_format.get_file_name(self.run_id)
        self.row_count = 0
        self._seed = run_format.get_seed(self.run_id)
        word_count = expected_row_count // bloom_filter.KEYS_PER_WORD + 1
        self._words = memoryview(allocate_buffer(WORD_SIZE * word_count)).cast("Q")
        slot_count = row_directory.compute_slot_count(expected_row_count)
        self._slot_bytes = allocate_buffer(WORD_SIZE * slot_count)
        self._slots = memoryview(self._slot_bytes).cast("Q")
        self._prefixes = array.array("Q")
        self._offsets = array.array("Q", [0])
        self._long_fences: dict[int, bytes] = {}
        self._last_key = b""
        self._buffers: list[Buffer] = []
        self._written_size = 0

    @property
    def buffered_size(self) -> int:
        return self._offsets[-1] - self._written_size

    def add_rows(self, rows: SortedRows) -> None:
        """Append `rows`, whose keys follow all earlier ones."""
        keys, values = rows
        key_hashes = bloom_filter.hash_keys(keys)
        bloom_filter.add_keys(self._words, key_hashes, bloom_filter.select_masks(keys, key_hashes))
        values = run_format.append_row_crcs(self._seed, key_hashes, values)
        # These MessagePack sizes are exact for the rows that the directory takes, and close for the others.
        sizes = [
            len(key) + (1 if value is None else len(value) + 2 + (len(value) > 0xFF))
            for key, value in zip(keys, values, strict=True)
        ]
        row_offsets = list(itertools.accumulate([size + _KEY_HEADER_SIZE for size in sizes], initial=0))
        remaining_rows, blocks, start = zip(keys, values, strict=True), [], 0
        # For each row, the difference between its key's offset in the file and its item of `row_offsets`.
        displacements: list[int] = []
        while start < len(keys):
            # A row that exceeds BLOCK_SIZE has its own block, so that its neighbors' readers skip it.
            stop = bisect.bisect(row_offsets, row_offsets[start] + run_format.BLOCK_SIZE, start + 2) - 1
            block_index = len(self._prefixes)
            prefix = run_format.get_prefix(keys[start]) if block_index else 0
            if block_index and run_format.get_first_key(prefix) <= self._last_key:
                self._long_fences[block_index] = keys[start]
            block_rows = dict(itertools.islice(remaining_rows, stop - start))
            blocks.append(run_format.encode_block(self._seed, block_index, block_rows))
            self._prefixes.append(prefix)
            self._offsets.append(self._offsets[-1] + len(blocks[-1]))
            rows_end = self._offsets[-1] - CRC_SIZE
            displacements += [rows_end - row_offsets[stop] + _KEY_HEADER_SIZE] * (stop - start)
            self._last_key, start = keys[stop - 1], stop
        if len(self._slots):
            rows_to_index = zip(key_hashes, map(operator.add, displacements, row_offsets), sizes, strict=True)
            # A tombstone has no CRC, so only its block can verify it.
            row_directory.add_rows(self._slots, itertools.compress(rows_to_index, values))
        self._buffers.append(b"".join(blocks))
        self.row_count += len(keys)

    def write_blocks(self) -> None:
        """Append the buffered bytes durably. One large sync at the end would delay the log's writes."""
        with open(self.path, "ab", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            file.writelines(self._buffers)
            file.flush()
            sync_file(file.fileno())
        self._buffers, self._written_size = [], self._offsets[-1]

    def finish(self) -> RunInfo:
        metadata = [memoryview(part).cast("B") for part in (self._words, self._prefixes, self._offsets)]
        metadata.append(memoryview(msgspec.msgpack.encode(self._long_fences)))
        metadata_crc = self._seed
        for part in metadata:
            metadata_crc = crc32(part, metadata_crc)
        self._buffers += [bytes(-self._offsets[-1] % WORD_SIZE), self._slot_bytes, *metadata]
        metadata_offset = self._offsets[-1] + -self._offsets[-1] % WORD_SIZE + self._slots.nbytes
        self.write_blocks()
        sync_directory(self.path.parent)
        return RunInfo(
            run_id=self.run_id,
            row_count=self.row_count,
            block_count=len(self._prefixes),
            slot_count=len(self._slots),
            filter_word_count=len(self._words),
            metadata_offset=metadata_offset,
            metadata_crc=metadata_crc,
            size=metadata_offset + sum(map(len, metadata)),
        )
