"""Marks in transit and at rest: chunks, which are index records in the partition of their subjects.

The store replicates and recovers them like any record, so a new primary finds all marks of its partitions.
"""

import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec

from recell.cluster.concurrency import run_concurrently
from recell.cluster.gc.marks import Mark, MarkValue
from recell.cluster.gc.messages import ADD_MARKS, MarkRequest, Purpose, TraversalPlan
from recell.cluster.placement import get_partition_indexes
from recell.cluster.store_service import StoreService
from recell.formats.batches import split_by_size
from recell.formats.content import NO_CONTENT
from recell.formats.entry import KEY_SIZE, Entry, EntryKind, Key
from recell.formats.errors import ClusterUnavailableError

MARKS_PER_CHUNK = 512
REQUEST_BYTES = 256 * 1024

# The kind, a digest prefix of the partition, the purpose and the generation.
_KEY_HEADER = struct.Struct(">BHBQ")


class MarkChunk(msgspec.Struct, array_like=True):
    """A chunk `is_traced` once the marks of its references are durable.

    One with a `retry_epoch` has marks whose subjects were absent. Cycles from that epoch on trace them again.
    One with a `scanned_version` has no marks: it saves that field of PartitionState.
    """

    groups: list[tuple[MarkValue, list[Mark]]]
    is_traced: bool = False
    retry_epoch: int = 0
    scanned_version: bytes = b""


decode_chunk = msgspec.msgpack.Decoder(MarkChunk).decode
encode_chunk = msgspec.msgpack.Encoder().encode


def make_chunk_key(plan: TraversalPlan, prefixes: range, suffix: bytes = b"") -> Key:
    header = _KEY_HEADER.pack(EntryKind.GC_MARKS, prefixes.start, plan.purpose, plan.generation)
    return (header + suffix).ljust(KEY_SIZE, b"\0")


def parse_chunk_key(key: Key) -> tuple[Purpose, int]:
    """Return the purpose and the generation."""
    *_, purpose, generation = _KEY_HEADER.unpack_from(key)
    return Purpose(purpose), generation


def wrap_chunk(encoded_chunk: bytes) -> Entry:
    return Entry(encoded_chunk, NO_CONTENT)


def split_groups(groups: Mapping[MarkValue, Sequence[Mark]]) -> Iterator[list[tuple[MarkValue, list[Mark]]]]:
    """Yield the distinct marks of `groups`, in under 2 * MARKS_PER_CHUNK at a time."""
    slices = (
        (value, list(dict.fromkeys(marks[start : start + MARKS_PER_CHUNK])))
        for value, marks in groups.items()
        for start in range(0, len(marks), MARKS_PER_CHUNK)
    )
    return split_by_size(slices, lambda group: len(group[1]), MARKS_PER_CHUNK)


class Outbox:
    """Collects marks by partition, so that even a cluster with many partitions gets large chunks."""

    def __init__(self, store: StoreService) -> None:
        self.mark_count = 0
        self._store = store
        self._groups: dict[MarkValue, dict[int, list[Mark]]] = {}
        self._unsent_chunks: dict[int, list[bytes]] = defaultdict(list)

    def add_marks(self, value: MarkValue, marks: Sequence[Mark]) -> None:
        if marks:
            self.mark_count += len(marks)
            lists = self._groups.setdefault(value, defaultdict(list))
            indexes = get_partition_indexes(marks, len(self._store.placement.partitions))
            for index, mark in zip(indexes, marks, strict=True):
                lists[index].append(mark)

    async def flush(self, plan: TraversalPlan) -> bool:
        """Return whether there were marks, once their primaries have them. After a failure they remain."""
        groups_by_index: dict[int, dict[MarkValue, list[Mark]]] = defaultdict(dict)
        for value, lists in self._groups.items():
            for index, marks in lists.items():
                groups_by_index[index][value] = marks
        self._groups, self.mark_count = {}, 0
        for index, groups in groups_by_index.items():
            self._unsent_chunks[index] += (encode_chunk(MarkChunk(item)) for item in split_groups(groups))
        placement, indexes_by_address = self._store.placement, defaultdict(list)
        for index in self._unsent_chunks:
            if (primary := placement.partitions[index].primary) is None:
                raise ClusterUnavailableError(f"partition {index} has no primary")
            indexes_by_address[placement.members[primary].address].append(index)
        await run_concurrently(self._send_chunks(plan, *item) for item in indexes_by_address.items())
        return bool(indexes_by_address)

    async def _send_chunks(self, plan: TraversalPlan, address: str, indexes: Iterable[int]) -> None:
        chunks = [(index, chunk) for index in indexes for chunk in self._unsent_chunks[index]]
        for batch in split_by_size(chunks, lambda item: len(item[1]), REQUEST_BYTES):
            await self._store.client.connections.call(address, ADD_MARKS, MarkRequest(plan, batch))
        for index in indexes:
            del self._unsent_chunks[index]
