"""The keys of summaries, and their entries in the task index."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

import msgspec

from recell.client.capture import record_locators
from recell.client.dask.layers.segments import Segment
from recell.client.dask.local.library_state import check_library_state, get_packages
from recell.client.dask.summaries.records import SUMMARY_TABLE_NAME, SummaryRecord, Table
from recell.client.history import archive_histories
from recell.client.recorded_inputs import CheckpointInputs
from recell.client.results import forbid_waiting
from recell.client.session import Session, get_session
from recell.cluster.imports import wait_for_task_entries
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.locators import Locator
from recell.fingerprint.objects import encode_value
from recell.fingerprint.snapshot import FINGERPRINT_VERSION, encode_task_value
from recell.formats.content import NO_CONTENT, Content, get_digest
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import SHARED_NAMESPACE, Entry, EntryKind, make_key
from recell.formats.errors import ContentMissingError, SerializationError, StorageFullError
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.records import encode_record, load_available_records, load_record
from recell.formats.task_tree import TaskTable
from recell.formats.trace import Observation, ObservationKind, compute_variant
from recell.tracing.locations.path_literals import source_paths
from recell.tracing.scope import suspend_tracing
from recell.tracing.view import hash_settings

# Every computation hashes the exposed objects of its segments, so a segment with more has no summary.
MAX_EXPOSED_OBJECT_COUNT = 512
MAX_EXPOSED_SIZE = 64 * 2**20

# The fingerprint, variant and result of a summary's entry.
_Version: TypeAlias = tuple[Digest, bytes, Content]


@dataclass(eq=False)
class Summary:
    """The newest summary of `segment`. `tables` is by content, oldest first, and empty if there is none."""

    segment: Segment
    identity: Digest
    fingerprint: Digest
    variant: bytes = b""
    content: Content = NO_CONTENT
    tables: dict[Content, Table] = field(default_factory=dict)

    @property
    def checkpoint(self) -> CheckpointInputs | None:
        """The checkpoint to which the segment or an ancestor is bound. Only its summaries are used."""
        bindings = reversed(self.segment.list_bindings())
        return next((item for item in bindings if isinstance(item, CheckpointInputs)), None)


def load_summaries(segments: Sequence[Segment], emulates_threads: bool) -> list[Summary]:
    """Return a Summary for each of `segments` that can have one. A segment follows its ancestors."""
    session = get_session()
    if session.file_view.get_view().sandbox:  # A verification must see every task, and publishes nothing.
        return []
    session.resume()
    summaries = _create_summaries(session, segments, emulates_threads)
    entry_lists = session.store.run(_look_up_summaries(session, summaries)) if summaries else []
    for summary, entries in zip(summaries, entry_lists, strict=True):
        versions = [
            (summary.fingerprint, entry.variant, entry.result) for entry in entries if not entry.flags
        ]
        if checkpoint := summary.checkpoint:
            versions = _list_checkpoint_summaries(session, checkpoint).get(summary.identity, [])
            if summary.segment.binding is not checkpoint:  # Its own tasks depend on the present settings.
                versions = [item for item in versions if item[0] == summary.fingerprint]
        if versions:
            summary.fingerprint, summary.variant, content = versions[-1]
            if session.submitter.is_forced():  # The new summary will supersede this one.
                continue
            try:
                tables = load_record(session.store, content, SummaryRecord).tables
                summary.content, summary.tables = (
                    content,
                    {item: _load_table(session, item) for item in tables},
                )
            except ContentMissingError:
                continue
    return summaries


def publish_summaries(summaries: Sequence[Summary], trees: list[ContentTree]) -> None:
    """Make `summaries`, whose tables have changed, the newest. `trees` are the blobs of their new tables."""
    entries = []
    for summary in summaries:
        record = SummaryRecord(
            summary.identity, list(summary.tables), get_digest(summary.segment.index.packs[-1])
        )
        root = build_tree(encode_record(record, summary.tables))
        # Only an entry with observations can be archived. The previous variant counts, so that a summary
        # that the key had before becomes the newest again.
        version = [
            Observation(ObservationKind.SUMMARY, "", hash_parts(summary.variant, get_digest(root.content)))
        ]
        observations = build_tree(encode_record(version))
        trees += [root, observations]
        summary.variant, summary.content = compute_variant(version), root.content
        entries.append(
            (
                make_key(EntryKind.TASK, summary.fingerprint),
                Entry(summary.variant, root.content, observations.content),
            )
        )
    store = get_session().store
    try:
        store.put_trees(trees)
        archive_histories(store, [key for key, _ in entries], store.publish(entries))
    except StorageFullError:  # A computation whose tasks were all reused needs no space.
        for summary in summaries:
            summary.content = NO_CONTENT


def retain_summaries(summaries: Sequence[Summary]) -> None:
    """Make the running cell reference `summaries`, so that GC keeps them and an export includes them."""
    if rows := [(item.fingerprint, item.variant, item.content) for item in summaries if item.content]:
        get_session().submitter.add_task_table(
            TaskTable(SUMMARY_TABLE_NAME, *map(list, zip(*rows, strict=True)))
        )


def _list_checkpoint_summaries(
    session: Session, checkpoint: CheckpointInputs
) -> dict[Digest, list[_Version]]:
    """Return, by identity, each summary that `checkpoint` used, in order."""
    tables = (table for table in checkpoint.task_tables if table.name == SUMMARY_TABLE_NAME)
    rows = {row[2]: row for table in tables for row in table.iterate_rows()}
    versions: dict[Digest, list[_Version]] = {}
    for content, record in load_available_records(session.store, rows, SummaryRecord).items():
        versions.setdefault(record.identity, []).append(rows[content])
    return versions


@functools.lru_cache(maxsize=4096)
@pause_cyclic_gc()
def _load_table(session: Session, content: Content) -> Table:
    return load_record(session.store, content, Table)


def _create_summaries(session: Session, segments: Sequence[Segment], emulates_threads: bool) -> list[Summary]:
    view = session.file_view.get_task_view()
    settings = msgspec.msgpack.encode(
        (SUMMARY_TABLE_NAME, FINGERPRINT_VERSION, hash_settings(view), emulates_threads)
    )
    context = EncodingContext(
        is_digest_only=True, omits_file_states=True, portable_roots=source_paths.get_portable_roots(view)
    )
    object_digests: dict[Digest, Digest | None] = {}
    summaries = []
    for segment in segments:
        object_digests[segment.index.digest] = _hash_exposed_objects(segment, context)
        digests = [object_digests[member.index.digest] for member in (*segment.ancestors, segment)]
        if None not in digests:
            identity = hash_parts(segment.index.output_digest, *sorted(filter(None, digests)))
            summaries.append(Summary(segment, identity, hash_parts(settings, identity)))
    return summaries


def _hash_exposed_objects(segment: Segment, context: EncodingContext) -> Digest | None:
    """Return a digest of the objects as tasks would receive them, or None if their steps may run locally."""
    values = {id(value): value for objects in segment.objects.values() for value in objects.values}.values()
    size = sum(value.nbytes for value in values if type(value).__name__ == "ndarray")
    if len(values) > MAX_EXPOSED_OBJECT_COUNT or size > MAX_EXPOSED_SIZE:
        return None
    try:
        check_library_state(get_packages(segment.index.modules) if segment.index.is_opaque else set())
        if not values:
            return b""
        with suspend_tracing(), forbid_waiting():
            suffix = segment.index.name_suffix
            pairs = [(name.removesuffix(suffix), item.values) for name, item in segment.objects.items()]
            encoder = encode_task_value(pairs, context, encode_value)
        check_library_state(get_packages(encoder.findings.modules))
    except SerializationError:
        return None
    record_locators(value for value in encoder.findings.global_values.values() if type(value) is Locator)
    return encoder.compute_digest()


async def _look_up_summaries(session: Session, summaries: list[Summary]) -> list[list[Entry]]:
    """Return the entries of each of `summaries`: those of the import in use, and then the shared ones."""
    client, namespaces = session.store.client, dict.fromkeys([session.namespace, SHARED_NAMESPACE])
    await wait_for_task_entries(client, session.namespace)
    keys = [make_key(EntryKind.TASK, item.fingerprint, name) for item in summaries for name in namespaces]
    found = iter(await client.lookup(keys))
    return [[entry for _ in namespaces for entry in next(found)] for _ in summaries]
