"""The phase in which a primary marks what the marked objects of its partitions reference."""

import functools
import io
import itertools
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import IO

from recell.cluster.content_client import ContentClient
from recell.cluster.gc import marks
from recell.cluster.gc.inventory import measure_objects
from recell.cluster.gc.mark_log import MARKS_PER_CHUNK, MarkChunk, decode_chunk
from recell.cluster.gc.marks import Mark, MarkValue, make_blob_marks, make_reference_marks
from recell.cluster.gc.messages import Purpose
from recell.cluster.gc.traversal import PartitionState, Traversal
from recell.cluster.imports import exclude_attached
from recell.cluster.reachability import scan_legacy_values
from recell.cluster.replication.entry_lists import make_retired_key
from recell.cluster.replication.records import decode_records
from recell.formats.batches import split_by_length, split_by_size
from recell.formats.cell_links import find_unlinked_contents, list_legacy_variables
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import STORED_TAG, get_digest, get_size, is_stored
from recell.formats.digest import DIGEST_SIZE, Buffer, Digest, split_digests
from recell.formats.entry import (
    DIGEST_ONLY,
    KEY_SIZE,
    LINK,
    SELECTOR,
    Entry,
    EntryKind,
    Key,
    make_key,
    make_legacy_verdict_key,
    make_proof_key,
    make_verdict_key,
)
from recell.formats.errors import ContentMissingError, CorruptDataError, FormatVersionError, RecellError
from recell.formats.history import get_link_key, has_selectors, make_variant_key
from recell.formats.pack import get_record_size
from recell.formats.records import decode_record
from recell.formats.task_tree import TaskTable, iterate_column_items
from recell.storage.scans import BATCH_BYTES

FETCHED_BLOB_COUNT = 64
# The encoded chunks that one step merges into the table.
CHUNK_BYTES_PER_STEP = 16 * 1024
# A mark that several of this many receive is traced once, with the merged value.
MAX_PENDING_MARKS = 32 * 1024
EXAMINED_OBJECTS = "examined_objects"
# In usage accounting, this and a bit set in hexadecimal name the bytes that were added to those groups.
BYTE_COUNT_PREFIX = "bytes of "

_OPTIONAL_KINDS = frozenset([EntryKind.RETIRED, EntryKind.PROOF])


class Tracer:
    def __init__(self, traversal: Traversal, partition: PartitionState) -> None:
        self._traversal = traversal
        self._partition = partition
        self._store = traversal.store
        self._contents = ContentClient(traversal.store.client)
        # Only fsck has required blobs, so that the others trace no blob under two tags.
        self._blob_tag = marks.BLOB if traversal.plan.purpose is Purpose.FSCK else marks.OPTIONAL_BLOB

    async def trace_queue(self) -> None:
        """Trace the marks that raise their subjects, until the partition's queue is empty."""
        traversal, partition = self._traversal, self._partition
        while True:
            while len(partition.pending) < MAX_PENDING_MARKS and self._take_chunks():
                await traversal.pause()
            if not partition.pending:
                return
            groups = defaultdict(list)
            for mark, value in partition.pending.items():
                groups[value].append(mark)
            for value, group in groups.items():
                for batch in split_by_length(group, MARKS_PER_CHUNK):
                    await self._trace_marks(value, batch)
                    for mark in batch:
                        del partition.pending[mark]
                    await traversal.pause()
            if sum(map(len, groups.values())) >= MAX_PENDING_MARKS:
                await traversal.commit()

    def trace_keys(self, value: MarkValue, key_marks: Sequence[Mark]) -> None:
        """Mark what the entries with these ENTRY and VARIANT marks reference now."""
        keys = [mark[-KEY_SIZE:] for mark in key_marks]
        entry_lists, new_marks = decode_records(self._store.storage.engine.get_records(keys)), []
        for index, (mark, key, entries) in enumerate(zip(key_marks, keys, entry_lists, strict=True)):
            variant = mark[1:-KEY_SIZE]
            if not variant or (len(entries) == 1 and not entries[0].flags and entries[0].variant == variant):
                continue
            if has_selectors(entries):
                new_marks.append(marks.ENTRY + make_variant_key(key, variant))
            used = [entry for entry in entries if entry.variant == variant or entry.flags & SELECTOR]
            if not any(entry.variant == variant for entry in used):
                new_marks.append(marks.ENTRY + make_retired_key(key))
            entry_lists[index] = used
        self._traversal.outbox.add_marks(value, new_marks)
        self.mark_references(value, zip(keys, entry_lists, strict=True))

    def mark_references(self, value: MarkValue, entry_lists: Iterable[tuple[Key, list[Entry]]]) -> None:
        new_marks = []
        for key, entries in entry_lists:
            blob_tag = marks.OPTIONAL_BLOB if key[0] in _OPTIONAL_KINDS else self._blob_tag
            if not entries and key[0] not in _OPTIONAL_KINDS:
                # An invalidation is remembered while a record names the entry, so nothing republishes it.
                new_marks.append(marks.ENTRY + make_retired_key(key))
            if key[0] == EntryKind.CELL:
                cells = (entry for entry in entries if not entry.flags & (SELECTOR | LINK))
                new_marks += (marks.ENTRY + make_verdict_key(cell) for cell in cells)
            for entry in entries:
                if entry.tasks or entry.flags & (DIGEST_ONLY | LINK):
                    new_marks += make_reference_marks(entry, blob_tag)
                    link_key = get_link_key(entry) if entry.flags & LINK else key
                    if link_key != key and len(link_key) == KEY_SIZE:
                        new_marks.append(marks.ENTRY + link_key)
                    continue
                for content in (entry.result, entry.observations, entry.effects):
                    if content >= STORED_TAG and len(content) > DIGEST_SIZE:
                        new_marks.append(blob_tag + content[1 : 1 + DIGEST_SIZE])
        self._traversal.outbox.add_marks(value, new_marks)

    def _take_chunks(self) -> bool:
        traversal, partition, pending = self._traversal, self._partition, self._partition.pending
        traversal.check_partition(partition)
        rows = traversal.table.take_chunks(partition.index, traversal.plan.epoch, CHUNK_BYTES_PER_STEP)
        for key, encoded_chunk in rows:
            chunk = decode_chunk(encoded_chunk)
            raised = traversal.table.raise_marks(chunk.groups)
            partition.updates[key] = MarkChunk(raised, is_traced=True) if raised else None
            for value, group in chunk.groups if chunk.retry_epoch else raised:
                if pending.keys().isdisjoint(group):
                    pending.update(dict.fromkeys(group, value))
                else:
                    pending.update(
                        {mark: marks.merge_values(pending.get(mark, value), value) for mark in group}
                    )
        return bool(rows)

    async def _trace_marks(self, value: MarkValue, new_marks: list[Mark]) -> None:
        keys = [mark[-KEY_SIZE:] for mark in new_marks if mark[:1] in (marks.ENTRY, marks.VARIANT)]
        await self._store.storage.prefetch_rows(keys)
        self._traversal.check_partition(self._partition)
        if isinstance(value, float) and value < self._traversal.plan.cutoff:
            return  # No later cycle of this generation has a lower cutoff.
        self._traversal.counts[EXAMINED_OBJECTS] += len(new_marks)
        marks_by_tag = defaultdict(list)
        for mark in new_marks:
            marks_by_tag[mark[:1]].append(mark)
        if key_marks := marks_by_tag[marks.ENTRY] + marks_by_tag[marks.VARIANT]:
            self.trace_keys(value, key_marks)
        for tag in (marks.BLOB, marks.OPTIONAL_BLOB):
            if marks_by_tag[tag]:
                await self._trace_blobs(value, [mark[1:] for mark in marks_by_tag[tag]], tag)
        if marks_by_tag[marks.LEGACY_VALUE]:
            await self._trace_legacy_values(value, marks_by_tag[marks.LEGACY_VALUE])
        record_sizes = {
            mark: get_size(marks.parse_content_mark(mark)[0])
            for tag in marks.RECORD_TAGS
            for mark in marks_by_tag[tag]
        }
        for mark in marks_by_tag[marks.TASK_TREE]:
            if record_sizes[mark] > BATCH_BYTES:
                del record_sizes[mark]
                await self._trace_large_task_tree(value, mark)
        for batch in split_by_size(record_sizes, record_sizes.__getitem__, BATCH_BYTES):
            await self._trace_records(value, batch)

    def _defer_marks(self, value: MarkValue, absent_marks: Iterable[Mark]) -> None:
        """The subjects may be uploaded later. A traced mark would then hide their children."""
        self._partition.deferred[value] += absent_marks

    async def _trace_blobs(self, value: MarkValue, digests: list[Digest], tag: bytes) -> None:
        storage = self._store.storage
        children = await storage.read_children(digests)
        sizes = {}
        if isinstance(value, bytes):
            sizes = measure_objects(storage.engine, digests)
        # Another node may hold a blob that this one has dropped as corrupt, or has not received yet.
        for absent in split_by_length([item for item in digests if item not in children], FETCHED_BLOB_COUNT):
            for blob in filter(None, await self._store.client.get_blobs(absent)):
                children[blob.digest], sizes[blob.digest] = blob.children, get_record_size(blob)
            missing = [digest for digest in absent if digest not in children]
            if tag == marks.BLOB and self._traversal.plan.has_attached_imports:
                missing = await exclude_attached(self._store.client, missing)
            self._defer_marks(value, [tag + digest for digest in missing])
            if tag == marks.BLOB:
                await self._store.record_losses(missing)
        if isinstance(value, bytes):
            self._traversal.counts[BYTE_COUNT_PREFIX + value.hex()] += sum(sizes.values())
        await self._traversal.send_marks(
            value,
            (tag + child for packed in filter(None, children.values()) for child in split_digests(packed)),
        )

    async def _trace_records(self, value: MarkValue, record_marks: list[Mark]) -> None:
        try:
            frame_lists = await self._contents.get(
                [marks.parse_content_mark(mark)[0] for mark in record_marks]
            )
        except ContentMissingError as error:
            suffixes = tuple(error.digests)
            self._defer_marks(value, [mark for mark in record_marks if mark.endswith(suffixes)])
            await self._trace_records(value, [mark for mark in record_marks if not mark.endswith(suffixes)])
            return
        expansions = map(functools.partial(self._expand_valid_record, value), record_marks, frame_lists)
        await self._traversal.send_marks(value, itertools.chain.from_iterable(expansions))

    def _expand_valid_record(self, value: MarkValue, mark: Mark, frames: list[Buffer]) -> Iterator[Mark]:
        """A malformed task tree counts as absent, which stops the cycle only if a checkpoint has it."""
        try:
            yield from self._expand_record(mark, frames)
        except (RecellError, ValueError, RuntimeError):
            if mark[:1] != marks.TASK_TREE or _is_valid_task_tree(frames):
                raise
            self._defer_marks(value, [mark])

    async def _trace_legacy_values(self, value: MarkValue, value_marks: list[Mark]) -> None:
        contents = [marks.parse_content_mark(mark)[0] for mark in value_marks]
        found = await scan_legacy_values(self._contents, contents)
        if self._traversal.plan.has_attached_imports:
            self._defer_marks(value, value_marks)  # The scan skips the chunks that only a bundle has.
        await self._traversal.send_marks(value, make_blob_marks(marks.OPTIONAL_BLOB, found))
        await self._traversal.send_marks(
            value, (marks.make_content_mark(marks.LEGACY_VALUE, content) for content in found)
        )

    async def _trace_large_task_tree(self, value: MarkValue, mark: Mark) -> None:
        content, namespace = marks.parse_content_mark(mark)
        with tempfile.NamedTemporaryFile() as file:
            try:
                await self._contents.get_file(content, file.name)
            except ContentMissingError:
                self._defer_marks(value, [mark])
                return
            with open(file.name, "rb") as second_stream:
                await self._traversal.send_marks(
                    value, _expand_task_tree(file.file, second_stream, namespace)
                )

    def _expand_record(self, mark: Mark, frames: list[Buffer]) -> Iterator[Mark]:
        content, namespace = marks.parse_content_mark(mark)
        if mark[:1] == marks.TASK_TREE:
            yield from _expand_task_tree(io.BytesIO(frames[0]), io.BytesIO(frames[0]), namespace)
            return
        if mark[:1] == marks.CELL_RECORD:
            yield from make_blob_marks(marks.OPTIONAL_BLOB, find_unlinked_contents(frames))
            for variables in list_legacy_variables(frames):
                yield marks.make_content_mark(marks.LEGACY_VALUE, variables)
            return
        checkpoint = decode_record(frames, Checkpoint)
        for cell in checkpoint.cells:
            yield marks.make_content_mark(marks.CELL_RECORD, cell.result)
            yield marks.ENTRY + make_proof_key(cell, namespace)
        tag = self._blob_tag if mark[:1] == marks.CHECKPOINT else marks.OPTIONAL_BLOB
        yield from make_blob_marks(tag, [content])
        # A run under an import uses shared entries too.
        yield marks.make_content_mark(mark[:1], content)
        for entry in dict.fromkeys([*checkpoint.cells, *(item.entry for item in checkpoint.index_entries)]):
            yield from make_reference_marks(entry, tag, namespace)
        for indexed in checkpoint.index_entries:
            key = make_key(indexed.kind, indexed.fingerprint, namespace)
            yield marks.make_variant_mark(key, indexed.entry.variant)
            if indexed.kind is EntryKind.CELL:
                yield marks.ENTRY + make_legacy_verdict_key(indexed.fingerprint, indexed.entry, namespace)


def _is_valid_task_tree(frames: list[Buffer]) -> bool:
    try:
        tables = decode_record(frames, list[TaskTable])
    except (CorruptDataError, FormatVersionError):
        return False
    return all(len(table.fingerprints) == len(table.variants) == len(table.results) for table in tables)


def _expand_task_tree(stream: IO[bytes], second_stream: IO[bytes], namespace: str) -> Iterator[Mark]:
    """Two streams of the same tree read two of its columns in constant memory."""
    fingerprints = (item for name, item in iterate_column_items(second_stream) if name == "fingerprints")
    for column_name, item in iterate_column_items(stream):
        if column_name == "variants":
            yield marks.make_variant_mark(make_key(EntryKind.TASK, next(fingerprints), namespace), item)
        elif column_name == "results" and is_stored(item):
            # An entry may since have been discarded or replaced, so the results are marked directly too.
            yield marks.OPTIONAL_BLOB + get_digest(item)
        elif column_name == "subtrees":
            yield marks.make_content_mark(marks.TASK_TREE, item, namespace)
