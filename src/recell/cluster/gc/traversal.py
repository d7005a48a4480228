"""One node's share of a traversal: it follows the references of the objects whose primary it is.

Clients keep writing during a GC cycle. A new entry is safe, because its writer has stamped its blobs. But an
entry that is archived or retired moves to another key without that, possibly from a key that the cycle has
yet to read to one that it has passed. A deletion barrier therefore marks the references of every entry that
leaves a key. The move stamps the old key, so the cycle traces that key, and the entry is either still there
or has met the barrier by then.
"""

import contextlib
import io
import itertools
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import IO

from recell.cluster.concurrency import run_concurrently
from recell.cluster.content_client import ContentClient
from recell.cluster.gc import marks, messages
from recell.cluster.gc.marks import Mark, MarkSet, make_blob_marks, make_reference_marks
from recell.cluster.gc.messages import PhaseResult, Problem, TraversalPlan
from recell.cluster.pipeline import map_concurrently
from recell.cluster.placement import Placement
from recell.cluster.reachability import scan_legacy_values
from recell.cluster.replication.entry_lists import make_retired_key
from recell.cluster.replication.records import decode_records
from recell.cluster.store_client import PIPELINE_DEPTH, StoreClient
from recell.cluster.store_service import StoreService
from recell.formats.batches import split_by_length, split_by_size
from recell.formats.cell_links import find_unlinked_contents, list_legacy_variables
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import get_digest, get_size, is_stored
from recell.formats.digest import DIGEST_SIZE, Buffer, Digest, split_digests
from recell.formats.entry import LINK, SELECTOR, Entry, EntryKind, Key, make_key, make_proof_key
from recell.formats.errors import ClusterUnavailableError, ContentMissingError
from recell.formats.history import get_link_key, has_selectors, make_variant_key
from recell.formats.pack import get_record_size
from recell.formats.records import decode_record
from recell.formats.task_tree import iterate_column_items
from recell.storage.scans import BATCH_BYTES, BATCH_SIZE

MARKS_PER_STEP = 4 * BATCH_SIZE
FETCHED_BLOB_COUNT = 64
MAX_LISTED_PROBLEMS = 100
UNREADABLE_CHECKPOINT = "unreadable checkpoint"
# Counts the checkpoints, task trees and cell records whose references could not be followed.
MISSING_RECORDS = "missing_records"


async def send_marks(
    client: StoreClient, placement: Placement, traversal_id: str, new_marks: Iterable[Mark]
) -> None:
    """Return when the primary of each mark has added it to its set."""
    remaining = iter(new_marks)
    while batch := list(itertools.islice(remaining, MARKS_PER_STEP)):
        marks_by_address = defaultdict(list)
        for mark, index in zip(batch, placement.get_indexes(batch), strict=True):
            marks_by_address[placement.members[placement.partitions[index].replicas[0]].address].append(mark)
        await run_concurrently(
            client.connections.call(
                address, messages.ADD_MARKS, messages.MarkRequest(traversal_id, node_marks)
            )
            for address, node_marks in marks_by_address.items()
        )


class Traversal:
    """Phases add to `counts` and call `report_problem`. Reading here stamps nothing."""

    def __init__(self, plan: TraversalPlan, store: StoreService) -> None:
        self.plan = plan
        self.store = store
        self._checked_version = plan.placement_version
        self.check_placement()
        self.placement = store.placement
        self.marks = MarkSet()
        self.counts: Counter[str] = Counter()
        self._problems: list[Problem] = []
        self._blob_tag = marks.BLOB if plan.reports_missing_blobs else marks.OPTIONAL_BLOB
        self._contents = ContentClient(store.client)
        if not plan.request.is_dry_run:
            store.guard.deletion_barriers.append(self._mark_removed_entries)

    def close(self) -> None:
        if not self.plan.request.is_dry_run:
            self.store.guard.deletion_barriers.remove(self._mark_removed_entries)
        self.marks.close()

    def check_placement(self) -> None:
        """Raise if a partition may have changed its primary, which would not have its marks."""
        placement, version = self.store.placement, self._checked_version
        if placement.version != version:
            if placement.version < version or any(item.epoch > version for item in placement.partitions):
                raise ClusterUnavailableError("a store node failed or joined during the traversal")
            self._checked_version = placement.version

    def list_primary_prefixes(self) -> list[range]:
        return list(
            map(self.placement.get_prefixes, self.placement.select_primary_indexes(self.store.node_id))
        )

    def report_problem(self, kind: str, name: bytes, node_id: str = "") -> None:
        self.counts["problem_count"] += 1
        if sum(problem.kind == kind for problem in self._problems) < MAX_LISTED_PROBLEMS:
            self._problems.append(Problem(kind, name.hex(), node_id or self.store.node_id))

    def take_result(self) -> PhaseResult:
        result = PhaseResult(dict(self.counts), self._problems)
        self.counts, self._problems = Counter(), []
        return result

    async def send_marks(self, new_marks: Iterable[Mark]) -> None:
        async def send_batch(batch: list[Mark]) -> int:
            await send_marks(self.store.client, self.placement, self.plan.traversal_id, batch)
            return len(batch)

        batches = split_by_size(new_marks, lambda mark: 1, MARKS_PER_STEP)
        async with contextlib.aclosing(map_concurrently(send_batch, batches, PIPELINE_DEPTH)) as mark_counts:
            async for mark_count in mark_counts:
                if mark_count == MARKS_PER_STEP:
                    await self.store.storage.pacer.pause()

    async def trace_marks(self) -> None:
        """Mark what each new mark references, until this node has no new marks."""
        while new_marks := self.marks.take_new(BATCH_SIZE):
            self.counts["traced_marks"] += len(new_marks)
            await self.send_marks([mark[1:] for mark in new_marks if mark[:1] == marks.UNSENT])
            await self._trace_entries([mark[1:] for mark in new_marks if mark[:1] == marks.ENTRY])
            await self._trace_variants([mark for mark in new_marks if mark[:1] == marks.VARIANT])
            for tag in (marks.BLOB, marks.OPTIONAL_BLOB):
                await self._trace_blobs([mark[1:] for mark in new_marks if mark[:1] == tag], tag)
            await self._trace_legacy_values([mark for mark in new_marks if mark[:1] == marks.LEGACY_VALUE])
            record_sizes = {
                mark: get_size(marks.parse_content_mark(mark)[0])
                for mark in new_marks
                if mark[:1] in marks.RECORD_TAGS
            }
            for mark, size in list(record_sizes.items()):
                if mark[:1] == marks.TASK_TREE and size > BATCH_BYTES:
                    del record_sizes[mark]
                    await self._trace_large_task_tree(mark)
            for batch in split_by_size(record_sizes, record_sizes.__getitem__, BATCH_BYTES):
                await self._trace_records(batch)
            await self.store.storage.pacer.pause()

    def _mark_removed_entries(self, entries: list[Entry]) -> None:
        for entry in entries:
            self.marks.add([marks.UNSENT + mark for mark in make_reference_marks(entry, marks.OPTIONAL_BLOB)])

    def _mark_retired_entries(self, keys: Iterable[Key]) -> None:
        """Remember an invalidation while a record names the absent entry, so that nothing republishes it."""
        self.marks.add([marks.ENTRY + make_retired_key(key) for key in keys])

    async def _trace_entries(self, keys: list[Key]) -> None:
        entry_lists = decode_records(self.store.storage.engine.get_records(keys))
        pairs = zip(keys, entry_lists, strict=True)
        self._mark_retired_entries(key for key, entries in pairs if not entries and key[0] != EntryKind.PROOF)
        await self.send_marks(itertools.chain.from_iterable(map(self._expand_entries, keys, entry_lists)))

    async def _trace_variants(self, variant_marks: list[Mark]) -> None:
        names = list(map(marks.parse_variant_mark, variant_marks))
        entry_lists = decode_records(self.store.storage.engine.get_records([key for key, _ in names]))
        whole_keys, new_marks = [], []
        for (key, variant), entries in zip(names, entry_lists, strict=True):
            if has_selectors(entries):
                whole_keys.append(make_variant_key(key, variant))
            used = [entry for entry in entries if entry.variant == variant or entry.flags & SELECTOR]
            if not any(entry.variant == variant for entry in used):
                self._mark_retired_entries([key])
            if len(used) == len(entries):
                whole_keys.append(key)
            else:
                new_marks += [marks.PARTLY_USED + key, *self._expand_entries(key, used)]
        self.marks.add([marks.ENTRY + key for key in whole_keys])
        await self.send_marks(new_marks)

    def _expand_entries(self, key: Key, entries: list[Entry]) -> list[Mark]:
        is_optional = self.plan.has_attached_imports or key[0] in (EntryKind.RETIRED, EntryKind.PROOF)
        new_marks = []
        for entry in entries:
            new_marks += make_reference_marks(entry, marks.OPTIONAL_BLOB if is_optional else self._blob_tag)
            if entry.flags & LINK and get_link_key(entry) != key:
                new_marks.append(marks.ENTRY + get_link_key(entry))
        return new_marks

    async def _trace_blobs(self, digests: list[Digest], tag: bytes) -> None:
        storage = self.store.storage
        _, locations = storage.engine.locate_blobs(digests)
        self.counts["traced_bytes"] += sum(location.size for location in locations.values())
        children = await storage.read_children(digests)
        # Another node may hold a blob that this one has dropped as corrupt, or has not received yet.
        for absent in split_by_length([item for item in digests if item not in children], FETCHED_BLOB_COUNT):
            for digest, blob in zip(absent, await self.store.client.get_blobs(absent), strict=True):
                if blob is not None:
                    children[digest] = blob.children
                    self.counts["traced_bytes"] += 0 if digest in locations else get_record_size(blob)
                elif tag == marks.BLOB:
                    self.report_problem("missing blob", digest)
            if tag == marks.BLOB:
                await self.store.record_losses([digest for digest in absent if digest not in children])
        await self.send_marks(tag + child for packed in children.values() for child in split_digests(packed))

    async def _trace_records(self, record_marks: list[Mark]) -> None:
        try:
            frame_lists = await self._contents.get(
                [marks.parse_content_mark(mark)[0] for mark in record_marks]
            )
        except ContentMissingError as error:
            self.counts[MISSING_RECORDS] += len(error.digests)
            for mark in record_marks:
                if mark[:1] == marks.CHECKPOINT and mark.endswith(tuple(error.digests)):
                    self.report_problem(UNREADABLE_CHECKPOINT, mark[-DIGEST_SIZE:])
            await self._trace_records(
                [mark for mark in record_marks if not mark.endswith(tuple(error.digests))]
            )
            return
        await self.send_marks(
            itertools.chain.from_iterable(map(self._expand_record, record_marks, frame_lists))
        )

    async def _trace_legacy_values(self, value_marks: list[Mark]) -> None:
        values = [marks.parse_content_mark(mark)[0] for mark in value_marks]
        found = await scan_legacy_values(self._contents, values)
        await self.send_marks(make_blob_marks(marks.OPTIONAL_BLOB, found))
        await self.send_marks(marks.make_content_mark(marks.LEGACY_VALUE, content) for content in found)

    async def _trace_large_task_tree(self, mark: Mark) -> None:
        content, namespace = marks.parse_content_mark(mark)
        with tempfile.NamedTemporaryFile() as file:
            try:
                await self._contents.get_file(content, file.name)
            except ContentMissingError:
                self.counts[MISSING_RECORDS] += 1
                return
            with open(file.name, "rb") as second_stream:
                await self.send_marks(_expand_task_tree(file.file, second_stream, namespace))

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
